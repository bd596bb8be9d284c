# The covers' cache kept room that a lone large call needed

State: fixed. No answer was wrong.

**Found by** an independent tester (a model), as a lead from reading. A test of the budget then showed it.

**How it showed.** The cache may take up to 64 MiB of the memory for requests, and keeps it for five days after its last use. Beside 50 MiB of it, the smallest node refused a lone call that needs 150 MiB. A real node in 460 MiB with 250,000 folders refused a write of 15 MiB after one small cover, and now saves it.

**Cause.** The cache took only what was spare, but nothing asked for that back. The walks that lookups park for a minute had the same fault, since they gave way only to other lookups.

**Fix.** Such a grant is marked with `Yield`. Where the budget used to close idle connections for a large call, it now drops those first. It does so only if that would let the call in, so a flood that has filled its own account empties no cache.
The covers' cache then begins no sweep in the background for a minute, since a JSON call takes its memory in three steps, and a sweep could take the room between two of them.

**Cost.** The next wide cover sweeps for itself. A sweep that is already under way counts as a call in progress, and is not stopped. The stretches that watchers share are not marked, since they last half a second, and a call waits for two.

**Tests.** `TestTheCacheGivesWayToALoneCallThatNeedsItsRoom` and `TestAParkedWalkGivesWayToALoneCallThatNeedsItsRoom` fail without the fix.

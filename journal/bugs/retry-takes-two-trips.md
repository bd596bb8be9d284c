# A rejected write took two trips for each further attempt

State: fixed.

**Found by** seeds 1582, 4029 and 5230 of `TestSeeds`.

**How it showed.** A write of the schema took 3.1 to 3.3 s after the leader was killed, where 3 s are allowed. The log was taking writes again after about a second.

**Cause.** After each rejection the node asked a majority for the newest revision, and only then tried again. From the farthest region each of those trips takes 0.53 s.
In 4029 the write lost to two rival schemas, and paid that twice. Seed 5230 failed in 2 of 75 traced runs, alike, and the import that committed meanwhile had no part in it:

| Seconds | The timed write |
|---|---|
| 1.05 | Waited for the election, and lost to a schema that was saved just before the kill |
| 0.53 | Asked for the newest revision |
| 1.06 | Was held back for another distant write, which had lost twice and took two trips for its turn |
| 0.57 | Made its own trip |

**Fix.** A voter sends its committed revision with a conflict, and the node tries again once it has applied that. The log checks the new attempt like any other.
A refusal is still confirmed by asking a majority. The revision is an item of the error's metadata, which earlier releases neither send nor read, and without it a node asks as before. Nothing stored changes.

**Tried.** At first the test was blamed and [loosened](election-timed-with-rival-schemas.md).

**Cost.** A request that is refused after a conflict is evaluated once more than before. It makes the same trips, so if it has a reservation that still lasts for two.

**Test.** `TestARejectedWriteCostsOneMoreTrip` and `TestAConflictNamesARevisionThatHoldsTheRival` fail without the fix. `TestARefusalAfterARejectionIsStillConfirmed` fails if the confirmation is left out.
With the first form of the simulation's test, the write of 4029 takes 1.7 s, and the slowest of 75 runs of 5230 took 2.7 s.

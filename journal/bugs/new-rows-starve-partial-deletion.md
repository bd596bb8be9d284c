# Rows that came and went starved a partial deletion

State: fixed.

**Found by** an independent tester (a model), trying to break the fix to a deletion's count.

**How it showed.** About a hundred users a second each added a row to one object, and changed it a moment later. One round of a partial deletion of that object took up to 106 s.
[The fix to the count](deletion-result.md) had made a write that removes an expiry one more such trigger.

**Cause.** A partial deletion claimed only its own rows, so its reservation guarded only those of the attempt that had failed. The next attempt took in newer rows, which nothing guarded.

**Fix.** After three losses it claims its whole filter, as a complete deletion does. Losses to rival rounds [do not count](deletion-workers-hold-up-revocations.md).

**Cost.** Writes to that filter then wait for it. The tester's rounds take 0.8 s.

**Test.** `TestRowsThatComeAndGoStarveNoPartialDeletion` fails without the fix. The tester's script passes.

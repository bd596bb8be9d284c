# On a full node, checks of many groups timed out

State: fixed before any release had it.

**Found by** [a run on 24 virtual machines](../thirty-billion.md#the-checks).

**How it showed.** 3% of checks took over 3 s, while the median took 40 ms.

**Cause.** All the reads of a round of over 48 requests were costly, and that included the subject's list. Each costly read waited for a slice, and was charged for the time that its reader had been idle.
The governor began one slice for each of its wakings, however late those were, so it gave far less than its least share.

**Fix.** A subject's list is costly only if it is widened. A reader is charged only for its work. The governor makes up the slices that it has missed.

**Cost.** Each of the eight readers may make one costly read without a slice, after it has been idle.

**Test.** `TestACheckOfManyGroupsReadsItsSubjectsListWithoutWaitingForASlice` and `TestTheLeastShareHoldsWhereThreadsWakeLate` fail without the fixes.

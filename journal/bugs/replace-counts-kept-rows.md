# A replacement counted the rows that it kept against its limit

State: fixed.

**Found by** an independent tester (a model), working on changes.

**How it showed.** Leaving a group of 100,500 with 1,000 of its own members was refused for removing over 100,000.

**Cause.** Every match counted, also one that was kept, or that an earlier filter had found.

**Fix.** Only the distinct rows that are removed count.

**Cost.** A change that is refused may first read up to twice the limit, which its key is charged for.

**Test.** `TestAChangeCountsOnlyTheRowsThatItRemoves` failed before the fix.

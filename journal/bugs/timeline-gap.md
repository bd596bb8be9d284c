# An interrupted refill left a hole in a node's history

State: fixed. X112.

**Found by** an independent tester (a model), working on storage.

**How it showed.** After a cut during a refill, most exact snapshots were refused on that node for a day, and it offered its timeline to others as whole.

**Cause.** The timeline is stored oldest first, and counted as whole once its oldest revision was there.

**Fix.** The store looks for holes, once in each run and after each reset. A mark written at the end of a copy would not have found the holes that disks have already.

**Cost.** One pass over the timeline after a start, in the background.

**Test.** `TestATimelineThatWasCutShortIsNotWhole` fails with the old rule.

The script passes.

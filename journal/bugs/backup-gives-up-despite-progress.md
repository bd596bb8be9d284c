# A backup gave up although it was getting on

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** After its eighth passing failure a backup ended and removed its directory, however many rows it had saved between them. A rolling restart could so end a backup of hours.

**Cause.** The export goes on from its cursor, but all of it was one call to `retry`, which allows eight tries.

**Fix.** A round of tries that brought any page is followed by another, which begins with the next node. The other users of `retry` each make one call, and have a round to themselves.

**Cost.** When the cluster is gone for good, a backup takes up to one more round, 14 s, to say so.

**Test.** `TestAnExportGivesUpOnlyAfterARoundOfTriesThatBroughtNothing` failed without the fix, with 2 rows of 10. The script passes.

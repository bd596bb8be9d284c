# A node below the floor of merges never got its space back

State: fixed, but for a disk that another program has filled.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Plain writes once took a node of 200 MB just under the floor, and it refused every addition for the 11 minutes that were left, although its history had expired. A file that took the free space showed it every time.

**Cause.** There were two. A sweep kept half of what was free above the floor, so below it the sweep ended before it began. And a compaction could write nothing there, not even the few rows that stay when the rest is dropped.

**Fix.** Below the floor a sweep may use a quarter of what is free. A compaction may write a small file, down to half of the floor.

**Tried.** The first change alone passed its test, and did not help the real program.

**What is left.** With both, the script freed 51 MB and 30 MB in its two modes, where the old program freed none. In the second, writes were still refused: the outside file had taken the room for merging a delta of 84 MB. Only freeing the disk ends that, as the node's log says. A merge must write before it frees, and the last of the disk is kept for revocations. `TestDeletedRowsAreFreedOnADiskThatAnotherProgramHasFilled` is expected to fail.
The case of plain writes took 15 minutes to show in one run of five, and was not run again.

**Cost.** Compactions can take a disk nearer to full. Half of the floor holds a flush, but not the next journal too. So, by a second tester's reading, many small files during a flush could fill a very small disk, which stops the node and loses nothing. That was not tried.

**Tests.** `TestAStoreWithNoRoomToMergeFreesItsHistory` and `TestWhatIsDeletedIsFreedEvenBelowTheFloorOfCompactions` each fail without their part.

**Since then** the history has [moved to files](../history-files.md#on-top-of-the-fourth-release). One that is all garbage is removed, which needs no room. One that is partly so is written again, down to half of the floor.

**An attempt at what is left.** The commit "store: let merges use half of their floor" passes the expected failure, whose merge is tiny. But half of the floor is at most 32 MiB, so the tester's delta of 84 MB would still not fit, and the other program need only take a little more.
Each merge that does not fit would then first use the room that Pebble's next flush and journal need, which cannot wait: `TestAMergeStopsAtTheFloorThoughAllThatItWritesIsHistory` saw one write 1.4 MB with 0.2 MB to spare. That could turn a node which answers checks into one that stops, so the next commit reverts it.

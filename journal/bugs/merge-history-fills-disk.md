# A merge filled the disk with its history, and the node could not start again

State: fixed. It came with the fourth version's merges on a disk that is short of space.

**Found by** an independent tester (a model), working on the node's storage.

**How it showed.** A few rows had been rewritten many times, and another file left the disk just above the floor of merges. The idle node began a merge, wrote until the disk was full, and stopped. Its next start failed too. Nothing was lost.

**Cause.** Only the segment of a merge looked at the disk. A merge of rewrites or deletions writes nearly nothing but history.

**Fix.** Each batch of history now asks for room as its segment does, in merges, copies of slots and missed imports. What an abandoned merge has written is harmless, as after a crash, and a retry writes nothing below the floor.

**Cost.** One look at the disk for each 32 KiB of history. This first fix [overlooked Pebble's flushes](merge-outruns-flush.md).
Such a node does not finish that merge until its history expires or the disk is freed.

**Test.** `TestAMergeStopsAtTheFloorThoughAllThatItWritesIsHistory` fails without the fix. The tester's script passes.

**Since then** the history has [moved to files](../history-files.md#on-top-of-the-fourth-release). They ask for room before each write, and an abandoned merge removes them.

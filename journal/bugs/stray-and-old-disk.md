# A disk of a discarded history vouched for an old one

State: fixed.

**Found by** the search of the voter's life. An assumption was then added to excuse it. An independent tester (a model), working on the log, showed it on real processes.

**How it showed.** Every disk was put back from a copy, and no rollback was declared. B and C committed a revocation while A was cut off. C then started on its disk from after the copy, and B on the copy again. A and C vouched for B, and A and B led without the revocation.

**Cause.** A voter compared each witness's history only with its own. A disk from before the two histories parted is a part of both.

**Fix.** Each report carries its voter's epochs, and a survey leaves out one of any two witnesses whose histories have parted (`ofOneHistory` in `voter/life/history.go`). The log then waits for a disk that has the write. The assumption is deleted.

**What it cannot see.** If no running voter has applied a record of the new epoch, nothing shows that there was one. Both disks that had synced the write are then gone, which is more than the minority that the log can lose. The same is true if C is emptied in place of getting its own disk back.

**Cost.** 12 bytes in each report for each epoch. Two witnesses that both run the fourth release are not compared.

**Test.** `TestADiscardedDiskVouchesForNoOldOne` failed before the fix. Its disks are put back as snapshots are, so they do not [wait as copied files do](../copied-folders.md). [The search](../voter-life.md) finds the loss with the fix taken out.
The tester's script copied files, and now stops at that wait. Another tester (a model) had it put back whole images of devices instead. It then failed 3 runs of 3 on de224f49, and passed 3 of 3 with the fix.

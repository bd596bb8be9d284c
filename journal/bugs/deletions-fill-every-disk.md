# Deletions filled every node's disk, and any writes filled the voters'

State: fixed, but for a disk that is far smaller than the others.

**Found by** an independent tester (a model), working on storage. The voters' part was a lead, which its fixer reproduced.

**How it showed.** On disks of 150 MB, nodes refused writes that add, and then 57 deletions of 300 long rows stopped them. With such disks under the voters, or under `pemba serve`, a few dozen plain writes stopped those.

**Cause.** Only writes that add had a floor, and only on the node that took them. Deletions, schemas, undos, empty writes with metadata, and questions about an idempotency key all take space. So do Pebble's compactions, the journals that it sets aside, and the tombstones of a sweep. Nothing freed space either: merges and compactions wait for more writes.

**Fix.**

- Every proposal has a `change.Need`, and one `disk.Gauge` judges it: on the node, on its voter, and by the voters' reports for a majority. The floors are in `platform/disk/space.go`.
- The last of the space is rationed to revocations. A node shows that a deletion is one by reading its rows, but only after it has been refused, so nothing else pays for that.
- Every Pebble database has write buffers that fit its disk, and a compaction that does not fit is cancelled and tried later.
- A node that refuses writes merges its delta a shard at a time, cuts its history, deletes that in ranges and compacts it. A voter compacts what has been cut, and keeps at most a tenth of its disk of log for the sake of keys in memory.

**Tried, and failed.** Room for one average shard was too little: the delta's files, and a file of several shards, go only when all their shards have been merged, so a node full of long rows could never merge. Cancelled compactions stalled writes at Pebble's usual limit on level 0, which is now lifted.

**Left as it is.** A node, or a minority of voters, with a far smaller disk still stops alone, and loses nothing. To refuse writes for its sake would let any one disk stop the cluster. `TestWritesThroughOneNodeDoNotFillAnothersSmallerDisk` is expected to fail. A voter's space comes back only after `log_tail`, which is an hour in `pemba serve`. Below 1/32 of the reserve revocations are refused too, but only another program, or about a day of rationed revocations with nothing freed, brings a disk there. The log's own ticks take about a megabyte an hour and are never refused.

**Cost.** Deletions and schemas can now be refused. Writes stop sooner, by the size of the delta and of the largest base. A voter that is short of space refuses its region's writes, where it used to stop and be passed over. A voter's report has one more field, and there is one more refusal, which an earlier release shows as `UNAVAILABLE`. Disks under 2.5 GB get smaller write buffers.

**Tests.** `TestAFloodOfDeletionsLeavesRoomForARevocationAndItsSpaceComesBack`, `TestWritesStopBeforeAMajorityOfDisksIsFullAndGoOnOnceTheLogIsTrimmed`, `TestACompactionThatDoesNotFitWaits`, `TestACrampedStoreFreesItsHistoryWithoutTakingMoreSpace` and `TestTheLastOfADiskIsRationedToRevocations` each fail without their part of the fix. The tester's script was lost. One written from its report stops the processes in all three ways before the fix, and passes after it.

In one further run, a node of 300 MB was filled, and then all its 84,600 long rows were deleted. It took writes again after 3 minutes, and had 254 MB free after 20. Just before that it briefly refused them again, while a sweep took space for its tombstones. A voter's recovery by trimming was shown only on the simulated clock.

**An attempt for the smaller disk.** The commit "replica: stop following the log before the disk is full" has such a node wait. Judged by the gauge, whose look may be 100 ms old, it took 21 MB of its 8 MiB. With a look for each record it stayed within the disk, at revision 22 of 73.
But it then refuses checks, as a stopped node does, and a node that is behind does not sweep, so it would not get the room back. That gains nothing, and puts a call to a disk that may hang in the way of every record, so the next commit reverts it.

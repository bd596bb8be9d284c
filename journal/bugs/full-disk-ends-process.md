# A disk that was 100% full ended the process

State: fixed. Two further entries are about [checks](full-voters-stop-checks.md), and [a file system that fails only the sync](full-disk-at-a-sync.md).

**Found by** an independent tester (a model), with no script.

**How it showed.** When another program took all of a disk, voters, nodes and `pemba serve` exited. The manual says that writes are refused, and go on once there is room.

**Cause.** Writes stop early enough for Pemba's own files, but the log's ticks, the flushes and the manifests cannot be refused. Any failed write froze the database and ended the process.

**Fix.** The program's file system makes a write, or the creation of a file, wait when it gets `ENOSPC` or `EDQUOT`, and go on from the byte at which it stopped. The disk then looks hung, which every part already survives. A signal ends the wait.
A sync was not tried again, since the kernel may have dropped the pages.

| Other option | Verdict |
|---|---|
| Pebble's `vfs.OnDiskFull` | It tries only once more, which suits a ballast file |
| Close everything, and open it again once there is room | The port would be closed meanwhile, and voters would lose their watermarks |

**Cost.** One more call on the way of each write to a file. A process whose own data has filled its disk now waits, where it exited.

**Tests.** `TestFullDiskSeeds`, `TestStatusSaysThatAVotersDiskIsFull` and `TestAWriteWaitsForRoomUntilTheProcessStops`. They wrap the disk as the program does, and no simulated node's write can wait, since that would stop the simulated clock. So only a run by hand covers the commands, and a node that waits.
In that run, a second program kept disks of 300 MiB in memory full for 40 s, under writes. The processes were then stopped and started while the disks were full again. With `pemba serve`, and with three voters and a node, none exited, and no write was lost or saved after its refusal. Writes resumed within 0.3 s of there being room, or 1.9 s after the cold start.

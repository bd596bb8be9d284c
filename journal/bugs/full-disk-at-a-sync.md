# A disk that was found full only at a sync ended the process

State: fixed for the log's journal and other small writes. A sync of over 256 KiB, of a folder or of an import's scratch file still ends the process.

**Found by** the developer who made [full disks wait](full-disk-ends-process.md), by reading.

**Cause.** NFS and some other file systems report a lack of space only as they write pages back. They drop those pages, and report that once. A second sync would then succeed without the data, so none was tried.

**Fix.** Each new file remembers what was written since its last sync. If a sync finds the disk full, it waits, writes all of that again, and syncs again. That includes what was written during the failed sync.

| Other option | Verdict |
|---|---|
| Keep only a checksum, and read the bytes back | It needs no memory, but NFS is just the system that has dropped them |
| Remember everything, and sync whenever that is 256 KiB | It would slow every merge and import, on every file system |
| Start the process again once there is room | A supervisor does that already, and checks stop meanwhile |

**Cost.** A copy of up to 256 KiB between two syncs of each file, which no budget counts. Its time was not measured.

**Tests.** `TestASyncThatFindsTheDiskFullWritesItsBytesAgainOnceThereIsRoom` and `TestASyncIsNotTriedAgainUnlessAllItsBytesCanBe`, on a model of such a disk. No real one was tried.

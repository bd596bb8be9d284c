# After one failed sync and a reboot, a sound disk was refused as corrupt

State: fixed.

**Found by** an independent tester (a model), working on faults of disks.

**How it showed.** A thin volume's pool filled, the sync of Pebble's journal failed, and `pemba serve` stopped, as it should. Once room had been made and the volume mounted again, every start said that the journal was not as it was written. No acknowledged write was missing.

**Cause.** The freeze that follows a failure lies above the seal, and lets a file be closed. On that, the seal synced the journal again, which Linux lets succeed, and took its checksum from pages that never reached the disk. Closing the database then saved that seal.

**Fix.** The seal belongs to the database's guard. After a failure it lists no file and is not saved. That covers the log, the index of keys and a node's store, and their tables as well as their journals.

**Cost.** None. A folder that an earlier release left in that state still needs its file `seal` removed, since it cannot be told from one that has lost acknowledged writes.

**Test.** `TestAJournalWhoseSyncFailedOpensWithoutWhatThatLost` fails without the fix.

**A bug in that fix.** Only the saving of the seal waited for the sync of a new journal's name. Once that was skipped, the sync could outlast the database. `TestAFaultAtAnyWriteOfMovingTheDeltaFromPebbleLosesNothing` then failed once, as it would if its fault were still being recorded in that sync when the store returned.
Closing a journal now waits for it, and `TestNoSyncOutlastsAJournalOnADiskThatHasFailed` fails without that.

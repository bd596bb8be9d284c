# A restore dropped the names of imports, or the keys too, and said nothing

State: fixed.

**Found by** an independent tester (a model), working on the fix of [restore-forgets-names](restore-forgets-names.md).

**How it showed.** A repeated job, or a keyed retry, undid a revocation after a restore that had reported success. Either the new cluster still had a process of the fifth release, or the restore was made with that release's program.

**Cause.** Below format 5 the cluster skipped the names. And the keys were one more file in a backup of the old format, which the old program did not read.

**Fix.** A cluster below format 5 refuses a restore that brings names, before it begins. A backup with a file of keys has format 3, which earlier programs refuse.

**Considered.** Having a new cluster refuse every old program would also refuse old backups, which that program restores whole.

**Cost.** A backup that was taken at format 5 cannot be restored into the fifth release. Its schema and its lines can still be imported.

**Tests.** `TestARestoreWithNamesWaitsForTheUpgrade` and `TestNoEarlierReleaseReadsABackupThatHasKeys` fail without the fix.

**Later.** No restore is served below format 5 any more, so the refusal at such a format and its test [were removed](../old-programs.md).

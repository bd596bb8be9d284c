# After a restore, a lost write's token was called another cluster's

State: fixed. Caused in the work on the fourth version by epochs, and never released.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A backup, a restart, a revocation and a restore. The revocation's token was refused, but as foreign, so nothing said that a write had been lost.

**Cause.** The lineage matched a token's whole name, and has no epoch that began after the backup.

**Fix.** A token that bears an ancestor's name in an epoch that the lineage lacks is said to name lost writes.

**Cost.** None.

**Test.** `TestATokenOfAnEpochAfterTheBackupIsCalledLost` fails without the fix.

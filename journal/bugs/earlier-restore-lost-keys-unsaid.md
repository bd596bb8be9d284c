# A restore did not say that an earlier release's restore had lost keys

State: fixed.

**Found by** an independent tester (a model), working on the fix of [second-restore-silent](second-restore-silent.md).

**How it showed.** The fifth release restored a snapshot. On the same day that cluster was upgraded, backed up and restored again. The warning spoke only of the names of imports, and a keyed retry then undid a revocation.

**Cause.** Such a cluster has no mark of what its restore lacked. It says so, but the restore's text took that to concern only names.

**Fix.** That warning now speaks of keys too. It gives no time, since the cluster has not kept that of its restore.

**Test.** `TestABackupSaysThatARestoreBeforeTheUpgradeKeptNoNames` looks for both after the upgrade.

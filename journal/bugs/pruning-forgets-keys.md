# A short `--keep` lost the day's idempotency keys

State: fixed. CB8, W9.

Found by an independent tester (a model), working on backups.

**How it showed.** With `--keep` under a day, a keyed grant and its revocation were pruned. After a restore, the grant's retry was applied again.

**Cause.** Keys were only in the files of changes.

**Fix.** [Every base holds the keys](../keys-in-backups.md) up to its snapshot. Before a base that has none, the files of changes of its last day are kept, and the follower takes a new base once the cluster has been upgraded.

**Cost.** Until then, a day of changes stays on the disk, whatever `--keep` says.

**Tests.** `TestKeysOutliveEveryKindOfBackup` and `TestABackupFromBeforeTheUpgradeKeepsWhatKeysItCanAndNamesTheRest`.

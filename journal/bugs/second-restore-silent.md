# A second restore did not repeat the first one's warning

State: fixed.

**Found by** an independent tester (a model), working on the fix of [restore-forgets-names](restore-forgets-names.md).

**How it showed.** A backup of the fifth release was restored, with a warning that it lacked keys and names. That cluster's own backup lacked them too, and was restored with none. A job's repeat then undid a revocation.

**Cause.** The first restore did not tell the cluster what its backup lacked.

**Fix.** Each restore leaves one reserved name among those of imports, which says whether names are lacking, and before what time keys are. It travels as they do, to refilled nodes and to every backup, and a later restore adds it to what its own backup lacks.
The warning about keys ends when they would have expired. That about names never does, since a name is promised for good.

The first idea was to leave the mark only if something is lacking. That misses a cluster that an earlier release restored, or that was restored below format 5, which lost its names in silence. So a whole restore leaves a mark too, and a restored cluster that has none tells its backups that it may lack names.
A field in the schema's origin was not tried: only the first machine of a shared restore knows what is lacking, and to begin a restore twice has [wedged one before](resume-by-new-program-wedges-restore.md).

**Another bug beside it.** `pemba audit` took any inherited record for a trail. After the restore of a single snapshot with a key or a name, a selection by the old cluster's tokens listed nothing and succeeded, and one by time did not say where the trail begins. Both now act as they did without a key or a name.

**Cost.** One more record for each restore, so every restore now needs cluster format 4.

**Tests.** `TestASecondRestoreSaysWhatTheFirstLacked`, `TestABackupSaysThatARestoreBeforeTheUpgradeKeptNoNames` and `TestInheritedNamesAreNoTrail` fail without the fix.

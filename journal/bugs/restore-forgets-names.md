# After a restore, a named import committed again

State: fixed for backups that this version takes through its own nodes. Those of earlier versions do not have the names.

**Found by** a reading of the code of restores, for other ways in which a retry gives access back. The manual had listed it as a limit.

**How it showed.** A job with `--id` and `--overwrite` committed, and a user whom it had granted access was then revoked. The job's repeat at the restored cluster, which the manual calls safe anywhere, gave that access back.

**Cause.** Backups held idempotency keys, but not the names of imports.

**Fix.** The names travel as the keys do: a base has those up to its snapshot, and each later change has its own. Just before its own commit, the restore commits one empty record for each, which the stores read as they read a small import's.
A restore that takes the place of an unfinished one drops the names so far, since its backup may lack those imports. To refuse it, as is done once keys have come, would have stopped nearly every such replacement. The names were at first sent with the keys, and machines whose backups differed then never met to learn that.

A node that lacks some names says so in the backup, and the restore warns. To fail the backup could leave a cluster that lost them under an earlier release with no backup at all.

**During an upgrade.** The names at first came only with the keys, which need format 5 of every voter. But a node has them on its own disk at any format, so an upgraded one now gives them alone.
They go in a file of their own, and that backup keeps its old format, since going back to the fifth release is a main use of it. That release's program restores it without them, as its manual says.
A restore also said nothing of the names if an earlier version had taken the backup. It now warns, as it does if an old node may have sent one of the imports that were followed.

**Cost.** One record for each import that the cluster has ever had, at each restore. A copy of a cluster now refuses other rows under a name that the original has used.

**Tests.** `TestANameIsCommittedOnceAcrossRestores` fails without the fix, and `TestARestoreThatWasReplacedLeavesNoNames` without the dropping. `TestANameOutlivesTheRestoreOfABackupFromDuringTheUpgrade`, `TestARestoreSaysIfItsBackupLacksTheNames` and `TestAnImportThatIsFollowedWithNoNameDuringTheUpgradeMayHaveHadOne` fail without the later changes.
`TestANameOutlivesTheRestoreOfABackupFromBeforeTheUpgrade` is expected to fail.

## Why no fix is possible

An earlier backup is the same whether a job has committed, and its rows have since been deleted, or the job has never run. The first must be skipped and the second applied.
To refuse every named run with `--resume` in such a cluster would stop all new jobs for good, since the manual has them pass that flag from their first try.

| Other design | How it fails |
|---|---|
| Read the names from an old continuous backup's changes | A named run is always staged, and the fifth release saved the rows of such a record, but not the part that names it |
| Refuse named runs only for two days after such a restore | That is when the operator must repeat the jobs that came after the backup, bans among them. And a name is promised for good |
| Take a job for done if some of its rows exist | A job whose rows were all revoked is applied again, and a new job that overlaps an old one is skipped |

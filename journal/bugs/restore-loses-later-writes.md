# A restore loses every write since its backup

State: fixed by a [continuous backup](../../docs/backup.md), but for the writes that it has not saved. For those no fix is possible. X11.

**Found by** earlier tests and a reading of the journal and documents.

**How it shows.** A user who was revoked after the backup is allowed again in the restored cluster, by any check that has no later token. Status says that nothing is wrong.

**Fix.** `pemba backup --follow` [follows the log](../continuous-backup.md), so a restore loses about a second.

**Tests.** `TestARevocationOutlivesItsClusterAndAKilledBackup` shows the fix, and `TestARestoreIsAsOfItsBackupAndRefusesLaterTokens` that the token of a lost write is refused. `TestARestoreAllowsNobodyWhoWasRevokedSinceItsBackup` is expected to fail.

## Why no fix is possible

In one history a backup is saved, Eve is revoked, and every disk of the cluster is lost. In the other nobody revokes her. The backups are the same bytes, and so is her next check. The first must deny and the second allow.
Only a write that waits for the backup could prevent that, and the backup would then be one more voter that every write needs: its loss would stop revocations, and its loss with the cluster's would lose the same writes.

If some of the old cluster is left, the later writes may still be had, but not by the restore:

| What is left | What gets the writes | Why the restore does not do it |
|---|---|---|
| The cluster answers | The continuous backup catches up when it is run again, or a new snapshot has them. The manual's steps now begin with that | A backup could note its nodes, and the restore could refuse while they have later writes. But to copy a live cluster for a test, or to go back before a mistake, is just that. It would also send a key to addresses from a file |
| Some voters' disks, and nodes | `pemba voter override` resumes the cluster itself, which can then be backed up | A voter's log alone lacks the rows of large imports, so the writes after one could be replayed only without its bans |
| Only the backup | Nothing | |

A status that never becomes clean after a restore was considered too. It is only a warning, and would stop the documented rolling restart.

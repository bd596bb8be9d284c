# A restore loses every write since its backup

State: fixed for a [continuous backup](../../docs/backup.md). For a single snapshot it is what a restore means. X11.

**Found by** earlier tests and a reading of the journal and documents.

**How it shows.** A user who was revoked after the backup is allowed again in the restored cluster, by any check that has no later token. Status says that nothing is wrong.

**Fix.** `pemba backup --follow` [follows the log](../continuous-backup.md), so a restore loses about a second.

**What stays.** If the old cluster is gone, the later writes are nowhere, and the new cluster cannot know that there were any.
A status that never becomes clean after a restore would need a command to acknowledge it, and would stop the documented rolling restart. What can be known is enforced: the token of a lost write is refused.

**Test.** `TestARestoreIsAsOfItsBackupAndRefusesLaterTokens` and `TestARevocationOutlivesItsClusterAndAKilledBackup`.

# A backup's directory entry was not always synced

State: fixed. I11.

Found by an independent tester (a model), working on backups.

**How it showed.** Under `strace`, `pemba backup monday/` and `pemba backup backups/monday` said "Saved" with no sync of a directory that had gained an entry.

**Cause.** The parent of `monday/` was taken to be `monday`, and parents that the command made were not synced.

**Fix.** One function makes the directories of backups and of imports' notes, and syncs the parent of each. `backup.json` is now renamed into place, after the other names are durable.

**Cost.** None.

**Test.** `TestEveryNewDirectorysNameIsSynced`.

# After a restore, a renamed client's repeated deletion removed later writes

State: fixed.

**Found by** a reading of the code, while looking for a fix of [the refusal](paged-deletion-after-restore.md) that the same job gets under its old name.

**How it showed.** A job deleted seven rows in keyed rounds with cursors, and the rows were written again. The cluster was restored, with another name for the job's client key. The job's repeat, with the same idempotency keys, deleted all seven. `pemba serve` showed it over HTTP.

**Cause.** The first round was known under the former name, and gave a cursor with a new revision. So the second looked like another request. A key that a former name has used for another request was taken for unrelated, and the round was applied.

**Fix.** A cursor now names its round in a way that outlives a restore. For keys from before that, a round with a cursor is refused if a former name has used its key for anything else.

**Cost.** For two days after a restore with changed names, such a round is also refused if the former name was really another client, which chose the same key.

**Tests.** `TestARenamedClientsRoundsAreNotAppliedAgainAfterARestore` fails without the fix, and `TestRoundsFromBeforeTheUpgradeAreNotAppliedAgainAfterARestore` without the refusal.

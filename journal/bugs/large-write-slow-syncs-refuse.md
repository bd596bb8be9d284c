# With slow syncs, a large write had regions refuse checks

State: fixed. It had no number, and was never released.

Found by an independent tester (a model), working on the log's time.

**How it showed.** With 600 ms for each sync on three voters' disks, a write of 2 MB took 5.1 s whenever it filled a write buffer, and 264 of 2,212 checks were refused. On 0d57b4c it took 2.7 s, and none was.

**Cause.** Commits wait while Pebble closes a journal and begins the next. [Listing the journals in the seal](older-journal-lost.md) added four to six syncs to that wait, one after another, and one to each table. [A proof of freshness needs a recent commit](expired-grant-allows.md).

**Fix.** No sync of the seal comes before or after one of Pebble's own any more (`disk/journal.go`).

- A file that Pebble has just synced is not synced again for its checksum.
- One seal has both the old journal's checksum and the new one's name. It is written while the directory is synced, and made durable while the first commit is. That commit waits for it, so no acknowledged write is ever in an unlisted journal.
- A journal must be durably unlisted before it is reused. So the one that Pebble offers is kept until the next time, and the one before is used.

The same write now takes 2.7 s, and none of 1,661 checks was refused.

**Considered.** Never reusing a journal is simpler, but makes every sync write the file's size too. Excusing a missing journal if a later one exists would hide a real loss.

**Cost.** One more journal on disk for each database. A new journal's first commit can still wait for a seal that a flush or a removal is saving, which is a sync for each.

**Tests.** `TestTheSealAddsNoSyncToTheWaitForANewJournal` fails without the fix. `TestALossOfPowerAtAnyStepLosesNoCommitAndHidesNoLostJournal` cuts the power before each change to the disk, and then also removes each journal in turn.
It fails if a journal is reused at once, and `TestAJournalIsListedByTheTimeThatItIsSynced` if a commit does not wait for the seal.

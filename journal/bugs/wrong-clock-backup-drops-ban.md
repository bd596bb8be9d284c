# A continuous backup followed a wrong time, and its restore dropped a ban

State: fixed.

**Found by** an independent tester (a model), working on wrong clocks.

**How it showed.** The log's time was two hours ahead. A restore of the continuous backup succeeded, lacked a ban that had an hour left, and had a grant that had been deleted by a filter.

**Cause.** The stream of changes skipped the doubt about the log's time. The restore judged the followed rows by the moment's time, but not the base's, for which the deletion had recorded nothing, since it took them for expired.

**Fix.** The stream takes its snapshot as [every call does](../proved-snapshots.md), so it is refused during a doubt. A restore judges the base's rows by the moment's time too. A backup may have followed the clock before anybody doubted it, so a restore also refuses a newest moment that is in the future, and gives the two values of `--until` to choose from.

**Cost.** Writes that are made during a doubt reach the backup only once it has ended. A restore from a machine whose clock is behind may need `--until`.

**Test.** `TestABackupThatFollowedAWrongClockDropsNoBanAndRevivesNoGrant` failed before the fix.

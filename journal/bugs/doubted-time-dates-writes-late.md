# A write that is made while the log's time is ahead is selected by its late time

State: open. No check is answered wrongly.

**Found by** an independent tester (a model), trying to break [the fix for early times](doubted-time-dates-writes-early.md).

**How it showed.** All three voters' clocks went 30 s ahead, and were corrected. Two writes were then made, one on each side of a true time. Both bore a time 25 s later. An audit, an undo, a backup and a restore by that time put both after it, with no error. A lone voter's wrong step does the same once it is accepted.

**Cause.** The log's time never goes back. A selection stops at the first record that bears a later time than it was given, so it never meets a later one's doubt.

**An attempt.** The commit "audit: refuse a time that a later record's clocks had not reached" also puts the clocks' reading in each doubted record. Audits, undos and backups then read on to the end of the trail. Restores and inherited trails were left out. In a simulation, it refused the times after the correction, as was wanted. But:

- The times while the clocks were wrong were still answered wrongly. Nothing in the cluster knew the true time then.
- A clock that was set back an hour for a few seconds had sound times from before that refused. One that was set back years would do so for the whole history.
- Every such call reads the rest of the trail, also in a cluster whose clocks were never wrong.
- It refuses the manual's way out of a log that is ahead, which is a backup or a restore as of the true time.

So the next commit reverts it. What is left to try is to keep such spans in the log's checkpoints, which would save the reading. That needs a new format, and a backup by token.

`pemba audit` now says that a doubted time may be wrong, and not only early.

**Test.** `TestNoTimeMisplacesAWriteFromWhileTheLogWasAhead` is expected to fail.

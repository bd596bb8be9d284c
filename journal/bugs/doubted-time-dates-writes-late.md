# A write that is made while the log's time is ahead is selected by its late time

State: fixed wherever the log, or a backup's follower, has seen that its time was ahead. No check was answered wrongly. For the rest, `TestNoTimeMisplacesAWriteWhileAllClocksAreWrongAlike` is expected to fail.

**Found by** an independent tester (a model), trying to break [the fix for early times](doubted-time-dates-writes-early.md).

**How it showed.** All three voters' clocks went 30 s ahead, and were corrected. Two writes were then made, one on each side of a true time. Both bore a time 25 s later. An audit, an undo, a backup and a restore by that time put both after it, with no error. A lone voter's wrong step does the same once it is accepted.

**Cause.** The log's time never goes back. A selection stops at the first record that bears a later time than it was given, so it never meets a later one's doubt.

**An attempt.** The commit "audit: refuse a time that a later record's clocks had not reached" also puts the clocks' reading in each doubted record. Audits, undos and backups then read on to the end of the trail. Restores and inherited trails were left out. In a simulation, it refused the times after the correction, as was wanted. But:

- The times while the clocks were wrong were still answered wrongly. Nothing in the cluster knew the true time then.
- A clock that was set back an hour for a few seconds had sound times from before that refused. One that was set back years would do so for the whole history.
- Every such call reads the rest of the trail, also in a cluster whose clocks were never wrong.
- It refuses the manual's way out of a log that is ahead, which is a backup or a restore as of the true time.

So the next commit reverted it.

**Fix.** A rule in place of an estimate: once the log's time has been found ahead of the clocks, every earlier time is refused, and `--accept-times` overrides any such refusal. That answers three of the four objections.

- The times while the clocks were wrong are refused too, since the rule does not try to find when they went wrong.
- The operator who knows that a clock was only set back by mistake, or who wants the manual's way out, gives the flag.
- The evidence was already on every node: such a record has `Latest` set to `Forever`, and the timeline keeps that. So a selection searches the node's timeline, with one comparison of bytes for each batch, and reads the log only where the timeline does not reach. A dispute now gives another value, `change.Unbounded`, so that it casts no doubt on earlier times. The old value keeps the wider meaning, so version 6's records and backups are judged safely with no new format.

A restore reads the backup's files past its moment for the same mark, and takes a change that is in the future by its own machine's clock for one. It puts the mark on every earlier change that the new cluster inherits, since that trail has no ticks.

**Rejected.** To trust the earlier times again when the clocks jump back to the log's. A cluster that was stopped while its clocks caught up looks the same, and so do clocks that were set wrong again, as the manual advises for a backup.
To record how far ahead the log was, and refuse only if a change lies within that: in a busy cluster one always does.

**Cost.** After most clocks, or a lone voter's, have gone back by over 5 s, every earlier time needs the flag, for as long as the trail or the backup reaches. A selection by time reads the timeline from then to the present, and `restore --until` reads the rest of the backup.

**What remains.** Clocks that are wrong alike, and are never seen behind the log, leave the same records as right clocks would. That is so while they are still wrong, when they are slow, and when they are put right gradually or during a stop.

A backup that ends before the clocks are put right lacks the mark, though the log has it. An independent tester (a model) showed that on real processes: with three clocks 20 s fast, `restore --until` left out the writes of 20 s, and the inherited trail did too.
That is now fixed. The follower has a clock too, and notes in the backup's progress file the last change that was over 5 s in its future. A restore takes that for the log's mark. The files of changes keep their format, and earlier releases ignore the field.
A follower whose own clock is slow has sound times refused, which `--accept-times` overrides, and it warns of that. One that shares the wrong clock sees what a right clock would show it.
`TestNoTimeMisplacesAWriteInABackupThatEndedWhileTheLogWasAhead` was an expected failure. `TestNoTimeMisplacesAWriteFromBeforeAStepWasAccepted` takes a stepped clock for the true one, so its follower now has that clock too.

**Tests.** `TestNoTimeMisplacesAWriteFromWhileTheLogWasAhead` was an expected failure, and `TestNoTimeMisplacesAWriteFromBeforeThreeClocksWerePutRight` fails without the fix. Three tests asked for the true answer at a time before a clock went back. They now ask for that answer under `--accept-times`, and allow the refusal without it.

## Other clocks

While the voters' clocks were still wrong, nothing asked any other. A node now refuses a selection by time if the log's time is over 5 s from its own clock, or from the one that the command sends with each call (`api/clocks.go`). It does not while the voters know of the doubt, since their marks are more exact.
The cost is that a wrong clock on the node or on the operator's machine refuses sound times, which `--accept-times` overrides.

`TestNoTimeMisplacesAWriteWhileTheVotersClocksAreWrongAlike` and `TestNoTimeMisplacesAWriteWhileOnlyTheCallersClockIsRight` fail without it. The expected failure now has the nodes' clocks wrong as well. If every clock that is asked is wrong alike, or all have since been put right unseen, the history is that of right clocks, and to refuse both is to refuse every time.

# A write from before a long outage was committed after it

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** A grant lay in a paused voter's socket while the log was down for 80 s. The log resumed, the user was revoked, and the grant was then committed, though the leader should reject any snapshot that is over 60 s old.

**Cause.** The window's newest generation took the time of the first batch after the outage. So the snapshots from before it counted as recent for another minute.

**The first fix** moved the horizon past the last record if that was over 60 s older than the next. A lead from reading said that a shorter outage would still do, and a test showed it: the window moved by generations, so a snapshot could be accepted for about two minutes.
The same test showed that none ever grew too old while the log's time stood still, as it does after the clocks were set back.

**Fix.** Each voter notes the log's time for every 100 ms of revisions, and the leader also its own monotonic clock. A snapshot is too old once either says that it may be over 60 s old.
A leader that takes office while the time is in doubt cannot know how long the outage was, so it accepts no earlier snapshot.

**Cost.** A write that is prepared during such an outage, or across such an election, takes one more attempt. If it had been sent twice, its outcome is reported as unknown. The window was 60 to 70 s long, and is now 60.

**Tests.** `TestAProposalFromBeforeALongOutageIsTooOld` failed before the first fix. `TestASnapshotIsAcceptedForAMinuteWhateverOutagesFollow` and `TestASnapshotGrowsTooOldWhileTheLogsTimeStandsStill` failed before the second.

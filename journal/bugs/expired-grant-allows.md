# Expired grants allowed while the log could not commit

State: fixed. X60.

Found by an independent tester (a model), working on expiry and the log's time.

**How it showed.** With a stalled disk, a grant went on allowing for as long as the stall lasted, even with `fully_consistent`. So it did for half a second after a paused leader woke, whose writes then bore the time from before the pause.

**Cause.** A probe needs only heartbeats, and said nothing of the age of the last record's time. A leader without recent clocks appended with the old time, and took reports that had lain in its socket for new ones.

**Fix.** The leader writes into each probe how long ago, by its monotonic clock, it read the time of the last batch that it has applied. A node dates its proof back by that, less 200 ms.
`fully_consistent` waits for a time that is at most a second old. The leader appends nothing without a majority of clocks, dates a report from its ping, and distrusts all that came before a jump of its wall clock, which is how a suspension shows.
The lag travels in fields that 0d57b4c echoes or ignores, so it needs no format. A node, its voter and the leader must all be upgraded for it to count.

**Considered.** Holding each probe until a newer record commits needs no new field, but probes would then wait behind large writes, and an idle log would need twice the records.
Judging the lag by each voter's own median of clocks would refuse checks whenever two voters saw different clocks.

**Cost.** A proof ends when its revision's time is 4.9 s old. On an idle log that is up to about 0.6 s sooner than before, which an election no longer has. A large record must now be committed and applied within about 4.4 s, where only applying counted.
Writes pause for up to a ping and its trip after the leader is paused, or its wall clock jumps ahead.

**Tests.** `TestNoGrantOutlivesItsExpiryWhileTheLogCannotCommit`, `TestALeaderThatWakesFromAPauseUsesNoOldTime` and `TestALeaderThatWakesFromASuspensionUsesNoOldTime` failed before the fix.
The simulation now judges every check and write against the true time, and `TestCostSeeds` fails with the dating taken out. Both scripts pass.

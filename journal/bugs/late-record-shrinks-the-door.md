# A dying leader's late record made a busy node refuse writes after the election

State: fixed. It was never released.

Found by `TestAnElectionRefusesNoWrite`, which failed in 8 runs of 80 once new leaders started slowly.

**How it showed.** About 86 of 4,784 writes were refused as too many, 1.4 s after the election.

**Cause.** After a gap between records, the door sized its queue by the rate at the gap's beginning. Sometimes one more record arrived 160 ms into the pause. Those 160 ms counted as time in which the log had
delivered next to nothing, so the rate read 24% too low. And the room allowed for the pause, but not for the writes that pile up during the slow start.

**Fix.** The door goes by its recent peak rate, and allows half a second more for the slow start.

| The door's room goes by | Runs | The fullest that the queue was |
|---|---|---|
| The rate when the gap began | 80 | Full, in 8 runs |
| The recent peak | 80 | 86% |
| **The same, and half a second more** | 64 | 66% |

We first guessed that a second gap overwrote the rate from before the first. The trace showed that the first was too short to count as one.

**Cost.** For 3 s after a gap, a burst may queue half a second more of writes before it is refused.

**Test.** `TestADyingLeadersLateRecordLeavesTheDoorItsRoom`, which needs no clock. Without the fix there is room for 1.3 to 2 s of writes.

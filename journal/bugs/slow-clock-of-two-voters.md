# One slow clock of two held the log's time back after a restart

State: fixed. In de224f49 the fix held only from format 4, for the sake of older voters, which can no longer take part. In 0388a78 it needed a log of two voters, or an override. [Demotion](../demotion.md) made it reachable with three.

**Found by** an independent reviewer (a model), reading demotion.

**How it showed.** Of three voters, one was demoted. The leader was down for a minute, came back with its clock an hour slow, and led again. The log's time then ran on a minute behind, and reported no offset.
So a relationship would have expired a minute late, for as long as that clock was wrong and the third voter down.

**Cause.** Between two clocks that disagree, the log's time runs on from the last record by the leader's monotonic clock, which knows nothing of the time for which it was down.

**Fix.** A voter that has seen the clocks agree tells the others the log's time. If none has, the leader reports the difference as an offset, so nodes refuse what depends on expiry.

**Tests.** `TestAVoterThatRestartsWithASlowClockHoldsNoTimeBack` and `TestTwoVotersThatStartWithDifferentClocksDoubtTheTime` failed before the fix, and `TestTheSlowClockOfTwoVotersHoldsNoTimeBackInTheFirstFormat` on de224f49.

# One clock that was under a second slow let an expired grant allow

State: fixed.

**Found by** `TestClockSeeds`, in one of 500 fresh seeds.

**How it showed.** Two voters of five were down, and two of the rest had clocks that were 0.8 s slow. Near the end of its proof, a node judged expiry by a time that was over 5 s old.

**Cause.** Clocks within a second of each other agree, and a voter that restarts then takes the slowest. A proof allowed nothing for that.
Reading on showed worse. Once the clocks disagreed, a voter that restarted took whichever was nearest to another's time. A clock that drifted by under a second between restarts could so lead the time anywhere.

**Fix.** Each voter keeps, beside the time, how far ahead of it the truth may be. The leader sends that as a small negative offset, and nodes shorten their proofs by it. Over 1.5 s is a dispute.
A voter that restarts takes the slowest of all the clocks that fit the other's range, so the right one is never left behind.

**Considered.** Adding it to the leader's lag would need nothing of the nodes, but the followers would then take the leader for slow.

**Cost.** While a minority's clocks are slightly wrong and too few others answer, a node has up to 1.5 s less in which to outlast an election. A node of the fifth release ignores the offset.

**Tests.** `TestVotersAdmitHowFarASlightlySlowClockMayHaveHeldTheTime` and `TestAClockThatDriftsBetweenRestartsDoesNotWalkTheTimeAway` failed before the fix. `TestAProofIsShorterByWhatTheLogsTimeMayBeBehind` covers the node.

# A leader whose majority needed a hung voter never gave way

State: fixed. Faults that were over 30 s old took [another fix](handover-demotes-first.md).

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Of five voters, E's disk hung, and the link from A to C was cut. D was restarted, and the leader B was stopped, both as `--can-stop` allowed. B handed over to A, and writes and checks stopped everywhere, although D reached A and C.
A then proposed to demote C, after which even stopping E did not help.

**Cause.** A hung voter answers pings, so A heard a majority and stayed. The followers dismiss a leader only if a majority would do better without it, and the leader yields to no cheaper voter while its commits are late.

**Fix.** Each voter reports whether it reaches a majority whose disks answer. A leader that does not hands over to one that does. Any handover prefers such a voter.

**Cost.** One more field in a report. A voter of de224f49 does not send it, and is taken to have a majority.

**Test.** `TestALeaderWhoseMajorityNeedsAHungVoterGivesWayToOneThatHasAnother` failed before the fix.

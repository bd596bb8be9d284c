# After a stop that status allowed, a pending swap halted the cluster

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** The leader of three was being replaced by a voter whose links carried 3 kB/s. `--can-stop` allowed a follower to stop. The new voter then got its vote, the majority needed it, and writes and checks failed everywhere.

**Cause.** `--can-stop` judged only the present votes. A learner gets its own as soon as it keeps up, which on an idle log takes almost no bandwidth.

**Fix.** While any voter is being added, none that votes is called safe to stop.

**Considered.** The swap could wait while another voter is down. But a voter must be replaceable in an outage, and the leader cannot tell a narrow link from a wide one until it is full.

**Cost.** A learner that never starts has `--can-stop` refuse until it is removed.

**Test.** `TestNoVoterCanStopWhileAnotherMayGetItsVoteAtAnyMoment` failed before the fix.

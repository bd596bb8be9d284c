# A lone voter whose learner had died gave advice that did not work

State: the advice is fixed, and the wait stays. Caused in the work on the fourth version by the fix of X49.

**Found by** an independent tester (a model), working on the fixes of voters' identity.

**How it showed.** A voter was being added to a log of one, and died. After a restart the first waited for it, and said to take it out of the config, which changed nothing.

**Cause.** The learner is on the voter's disk too. Waiting for it is right: the disk may be a copy from before the learner was given its vote.

**Fix.** The message also names `pemba voter override`. `pemba voter remove` before the restart avoids the wait.

**Cost.** That restart needs the operator.

**Test.** `TestDiskOfALoneVoterDoesNotLeadAGrownLog` covers the wait. The wording has no test. `TestALoneVoterRestartsWithoutItsDeadLearner` is expected to fail.

## Why no fix is possible

A lone voter starts with a disk that names a learner, and the learner is silent.

1. The learner died before it got its vote. The voter should resume.
2. It got its vote, the first voter was then removed, and this disk is a copy from before. To resume is to run a second log.

The disk is the same in both, and no message arrives. We tried a voter that waits only 10 s for a learner that its config does not list. It resumed in the first history, and in the second it acknowledged a write that the log lacks.
Dropping a learner that has long been silent would shorten the time in which this can happen, as demotion does for voters. It would also abandon a `pemba voter add` that the manual says goes on, so it was not built.

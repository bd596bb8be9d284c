# A lone voter whose learner had died gave advice that did not work

State: the advice is fixed, and the wait stays. Caused in the work on the fourth version by the fix of X49.

**Found by** an independent tester (a model), working on the fixes of voters' identity.

**How it showed.** A voter was being added to a log of one, and died. After a restart the first waited for it, and said to take it out of the config, which changed nothing.

**Cause.** The learner is on the voter's disk too. Waiting for it is right: the disk may be a copy from before the learner was given its vote.

**Fix.** The message also names `pemba voter override`. `pemba voter remove` before the restart avoids the wait.

**Cost.** That restart needs the operator.

**Test.** `TestDiskOfALoneVoterDoesNotLeadAGrownLog` covers the wait. The wording has no test.

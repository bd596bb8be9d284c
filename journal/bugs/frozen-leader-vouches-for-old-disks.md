# A frozen leader of a past group vouched for two old disks

State: fixed. A gap in [the wait in a cold start](three-voter-disks-lead-grown-log.md), found in the work on the fourth version.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** The leader of three was frozen with its connections dropped, and the log grew to five. The other four lost power, and two came back from copies of before then. They waited for the last two until the frozen one woke, and then a revoked user was allowed.

**Cause.** The leader's own word ended the wait, and a leader that wakes believes in itself until its next count of heartbeats.

**Fix.** The wait ends only if enough voters that have stayed up are heard as well, and none knows of a later term than the leader's.

**Cost.** None beyond that of the wait.

**Test.** `TestAFrozenLeaderOfThePastDoesNotVouchForOldDisks` fails without the fix.

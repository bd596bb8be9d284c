# Empty voters founded a new cluster beside a demoted one

State: fixed. No release had it.

**Found by** an independent reviewer (a model), reading [demotion](../demotion.md).

**How it showed.** Of A, B and C, C was demoted. It came back when the log had no leader, and heard of its demotion from A. A and B then started with empty disks.
With no command, they founded an empty cluster, and C followed them. Without demotion they would have waited for `pemba voter override --accept-loss`.

**Cause.** The empty voters took C's list of members, in which only they vote. So their survey had heard from every voter, and found no data.

**Fix.** When no voter in a survey has its data, the demoted voter counts again. The others then wait, and after an accepted loss the demoted voter may stand.

**Again.** An independent tester (a model), working on the log, showed that a voter which had applied its demotion could not lead even after an accepted loss, since Raft had it as a learner.
Such a voter now counts its own vote from the accepted loss until it has committed its own promotion, which is its first change as leader (`core.mustStandIn`). `TestAVoterThatHasAppliedItsDemotionLeadsAfterAnAcceptedLoss` failed before that.

**Test.** `TestEmptyVotersFoundNoClusterBesideADemotedOne` failed before the fix, with three voters and with five.

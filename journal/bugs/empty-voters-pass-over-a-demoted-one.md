# Empty voters founded a new cluster beside a demoted one

State: fixed. No release had it.

**Found by** an independent reviewer (a model), reading [demotion](../demotion.md).

**How it showed.** Of A, B and C, C was demoted. It came back when the log had no leader, and heard of its demotion from A. A and B then started with empty disks.
With no command, they founded an empty cluster, and C followed them. Without demotion they would have waited for `pemba voter override --accept-loss`.

**Cause.** The empty voters took C's list of members, in which only they vote. So their survey had heard from every voter, and found no data.

**Fix.** When no voter in a survey has its data, the demoted voter counts again. The others then wait, and after an accepted loss the demoted voter may stand.

**What is left.** A demoted voter that has applied its demotion, which it does only while a leader is bringing it up to date, cannot lead. If every other disk is lost just then, the log waits even after an accepted loss, and needs a backup.

**Test.** `TestEmptyVotersFoundNoClusterBesideADemotedOne` failed before the fix, with three voters and with five.

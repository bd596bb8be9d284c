# Removed voters kept an empty one from hearing of a rollback

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** All three voters had been replaced, and the old processes ran on. After `pemba voter rollback`, a voter with an empty disk was refused for good.

**Cause.** An empty voter takes the declaration of most who call it, and removed voters never learn of one.

**Fix.** Voters that its config file lists outweigh all others, as they already did in choosing a cluster.

**Cost.** None.

**Tests.** `TestRemovedVotersThatRunOnKeepNoEmptyVoterOut` failed before the fix.

# `pemba local` never served on a copy of its folder

State: fixed. It came with [the wait of copied folders](../copied-folders.md), and was never released.

**Found by** an independent tester (a model), trying to break that fix.

**How it showed.** On a copy of a stopped cluster's folder, with the same ports, it only said that it was still waiting for a node.

**Cause.** Its voters waited for `pemba voter rollback`.

**Fix.** It accepts each voter's folder before it starts them. Its folder holds all the voters, so none can have gone on elsewhere.

**Cost.** None.

**Test.** `TestALocalClusterResumesOnACopyOfItsFolder` failed before the fix.

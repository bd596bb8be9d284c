# A removed voter with an earlier declaration kept an empty one out

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** A voter was removed between two runs of `pemba voter rollback`, and ran on. One of the two others then started empty, and the log stopped.

**Cause.** The removed voter refused an empty one with any declaration but its own, and a cold start waits for the answer of every voter that calls.

**Fix.** A voter that has left accepts a later declaration.

**Considered.** Having members accept one too would let an empty voter pass on a discarded history's claims, if that history had the later declaration.

**Cost.** None.

**Tests.** `TestRemovedVotersThatRunOnKeepNoEmptyVoterOut` failed before the fix.

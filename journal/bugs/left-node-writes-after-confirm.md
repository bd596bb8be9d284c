# A node that had left saved a key's writes after its revocation was confirmed

State: fixed. It was never released.

**Found by** an independent tester (a model), trying to break [`pemba confirm-revoked`](revoked-key-still-writes.md#confirming-a-revocation).

**How it showed.** A node hung, and was removed with `pemba leave`. A key was taken out of every key file, and the command succeeded. The node then woke with 20 of that key's writes waiting, and saved 19, in both of two runs.

**Cause.** The command asks only the members of the placement. A node that learns that it has left goes on for 10 s, for the clients that still send to it, and it proposed at new snapshots with the keys that it had before its pause.

**Fix.** A node that is no longer listed makes no change once its head is 15 s past the last one at which it was. The command reads the log's head only once that is 15 s past the placement that it has surveyed.
So every proposal of such a node has an earlier snapshot, and is too old by the time of the confirmation. Both sides go by the log's time, so no pause or freeze of the node can stretch the grace.

| Considered | Why not |
|---|---|
| Refuse writes as soon as the node has left | A balancer sends it calls until its health checks have failed, so each planned removal would fail some |
| Time the grace by the node's own clock | That stops with a frozen virtual machine |
| Ask the nodes that have left too | Nothing lists them, and most never answer again |

**Cost.** The command takes up to 15 s more after a change of the placement, or after the start of the node that it calls. If the log's time then stands still, because it is ahead of the clocks, the command waits for that too.

**Tests.** `TestANodeThatHasLeftSavesNoWriteOnceARevocationIsConfirmed` and `TestANodeThatHasJustLeftTakesWritesAndDelaysAConfirmation` fail without the fix.

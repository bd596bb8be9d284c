# A keyed request's grace did not count a suspension

State: fixed. It was never shown on real programs.

**Found by** an independent tester (a model), as a lead from reading.

**Cause.** A request with an idempotency key may choose new snapshots for only 40 s after the log last lacked that key. That was counted on the monotonic clock, which stops while a machine is suspended. After a suspension that outlasted the key, a repeat could have been committed again.

**Fix.** The grace ends by either of the machine's clocks. Both stop in a frozen virtual machine, so it also ends once a snapshot's time is 45 s past that of the node's head at the last renewal, if the node was fresh then.
A request that a frozen node has not yet read is, to that node, one that arrived late. Only the Go client's limit on a try refuses that.

**Cost.** A step of the wall clock or of the log's time of over 40 s fails the keyed requests that are between two attempts, with `UNAVAILABLE`.

**Tests.** `TestAKeysGraceEndsDuringASuspension` and `TestAKeysGraceEndsWhileTheNodeIsFrozen` each failed before its fix. No machine was suspended.

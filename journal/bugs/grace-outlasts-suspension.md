# A keyed request's grace did not count a suspension

State: fixed. It was never shown on real programs.

**Found by** an independent tester (a model), as a lead from reading.

**Cause.** A request with an idempotency key may choose new snapshots for only 40 s after the log last lacked that key. That was counted on the monotonic clock, which stops while a machine is suspended. After a suspension that outlasted the key, a repeat could have been committed again.

**Fix.** The grace ends by either of the machine's clocks.

**Cost.** A step of the wall clock of over 40 s fails the keyed requests that are between two attempts, with `UNAVAILABLE`.

**Test.** `TestAKeysGraceEndsDuringASuspension`. No machine was suspended.

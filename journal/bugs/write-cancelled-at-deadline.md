# A stream through the proxy could end as `CANCELLED` at its deadline

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** About one import in 250 did, on a busy core.

**Cause.** Go closes a context's channel before it cancels the children. In between, the goroutine that passes on requests cancelled the node's call, and that error was returned.

**Fix.** Once the caller's context has ended, its own error is returned.

**Cost.** None.

**Test.** `TestAStreamThatRunsOutOfTimeIsNotCalledCancelled` holds a context in that moment, and fails without the fix.

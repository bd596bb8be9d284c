# Clients that left without their replies used up their key's room

State: fixed.

**Found by** an independent tester (a model), working on limits.

**How it showed.** After five clients had stalled and been killed, an idle node refused every write of their key until it was restarted.

**Cause.** A reply that waits for the client's window has no goroutine, and the end of its connection did not release it.

**Fix.** The connection releases every such reply as it ends.

**Cost.** None.

**Test.** `TestAClientThatLeavesWithoutItsRepliesHoldsNoRoom` failed before the fix.

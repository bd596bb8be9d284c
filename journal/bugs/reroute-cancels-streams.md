# A change of routes cancelled streams on healthy nodes

State: fixed.

Found by an independent tester (a model), working on the clients.

**How it showed.** 30 s after the client's home changed, 8 of 20 watches ended with `CANCELLED`.

**Cause.** The connection of a node that had left the routes was closed after a fixed time.

**Fix.** A connection is closed when its last call has ended. A caller sees `CANCELLED` only if it cancelled or closed the client.

**Cost.** A long stream keeps its connection open.

**Test.** `TestWatchesOutlastAChangeOfRoutes`. It fails without the fix, and the script now passes.

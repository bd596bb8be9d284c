# The package for Node.js retried a write that it could not encode

State: fixed.

**Found by** an independent tester (a model), working on the package for Node.js.

**How it showed.** A write with `operation: "OPERATION_DELETE"` was tried for a minute, and then "may or may not be saved".

**Cause.** gRPC encoded each try, and reported the failure as `INTERNAL`, which looks like a fault of the network.

**Fix.** A request is encoded once, before any try. A failure is `INVALID_ARGUMENT`, and names the field.

**Cost.** None.

**Tests.** "a call sends all that it was given, or is refused at once" fails without the fix.

# A gRPC header that is not ASCII worked at a node, and gave `INTERNAL` through the proxy

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** A call with a user's name in a header of its own failed with `INTERNAL`. A key that is not ASCII waited, and then got `UNAVAILABLE`.

**Cause.** gRPC allows only printable ASCII in such a header. A node's port does not insist on that, but the library with which the proxy calls it does.

**Fix.** The proxy leaves such a header out, since a node makes nothing of it. It refuses the call with a clear error if the header is the key, `Idempotency-Key` or one of Pemba's own, which must not be ignored. The Go client refuses such a key when it is made.

**Cost.** None measured: each header of a call that is not gathered is read once more.

**Test.** `TestAHeaderThatGRPCForbidsIsDroppedOrRefusedClearly` fails without the fix.

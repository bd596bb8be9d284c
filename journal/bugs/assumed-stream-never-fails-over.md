# A stream with assumed relationships did not leave a node that refused it

State: fixed.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** With the home region cut off, ten covers of ten failed under `Assume`, and none without.

**Cause.** The node set a header of its response before it ran the call, and so sent headers before its refusal. The router, like gRPC's own retries, takes headers for the start of an answer. A request for the server's version did the same.

**Fix.** `UNAVAILABLE` before any message is sent in one block, with such headers among its trailers.

**Cost.** None.

**Test.** `TestAStreamThatAsksForHeadersLeavesANodeThatRefusesIt` fails without the fix.

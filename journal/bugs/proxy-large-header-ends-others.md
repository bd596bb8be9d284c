# Behind a balancer, one request's large headers failed other HTTP calls through the proxy

State: fixed.

**Found by** an independent tester (a model), working on the fix of [key-sent-without-proof](key-sent-without-proof.md), which had caused it.

**How it showed.** With haproxy in HTTP mode before a node, ten checks that assumed 900 groups failed about 100 writes of other callers.

**Cause.** haproxy refuses large headers by ending the HTTP/2 connection, which a key's calls had come to share.

**Fix.** A request with over about 7 KiB of headers, or over 70 of them, gets a connection of its own.

**Cost.** Such a request waits for a new connection.

**Test.** `TestARequestWithLargeHeadersSharesNoConnection` fails without the fix.

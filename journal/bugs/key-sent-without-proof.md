# Without TLS, keys went to whatever took over a node's address

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** The proxy sent HTTP requests there at once. The Go client sent standard calls there after any GOAWAY.

**Cause.** A node was challenged once for each link, but a link was not one connection. gRPC connected again by itself, and the proxy's HTTP transport had connections of its own.

**Fix.** The challenge belongs to the connection. On a link that needs one, gRPC's credentials give no key once there has been a second connection. HTTP now travels on HTTP/2 connections that the router makes, and each is challenged first, in the way that nodes of the fifth version already answer.

**Rejected.** Refusing a second dial or handshake: a caller's own `DialOptions` can replace the dialer and the transport's credentials, but not a stats handler. A challenge over HTTP/1.1: nodes of the fifth version would not answer it.

**Cost.** After a GOAWAY, standard calls avoid that node until its new link has been greeted. A response over HTTP has a window of 64 KiB, which is about 800 kB/s from a region that is 80 ms away.

**Test.** `TestNoKeyGoesToAStrangerThatTakesOverANodesAddress` fails without the fix, for both protocols.

**What the fix broke.** A second tester found three faults of the shared connection, each since mended: [large headers](proxy-large-header-ends-others.md), [timeouts](http-timeout-is-unknown.md), and 503 in place of 403 for many callers with a wrong key. Those now get a connection each (`TestEachOfManyCallersWithAWrongKeyIsToldSo`).

# Behind a balancer that ends HTTP/2, 100 watches hung every write

State: fixed for watches. [A later fix](watchers-fill-the-connection.md) counts every stream, on every link.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** HAProxy allows 100 calls on a connection. With 100 watches open, every write of the same Go client, or of the same key at the proxy, waited out its deadline.

**Cause.** A link has one connection, and gRPC queues calls past its peer's limit. The check stream still answered, so nothing asked for another.

**Fix.** A link to an endpoint is renewed once it has 50 watches, as it is when it has aged. Its watches go on, and later calls take the new one. The tester's case now fails no write through the proxy.

**Again.** Renewal takes 50 ms and a greeting. If the connection filled in that time, the calls past its limit waited 30 s, until the old link was given up. With 400 watches opened at once, one write of 90 missed its deadline of 5 s.
gRPC does not reveal the limit, so every watch past the 50th now waits for a new link. That was first rejected, since it would slow a burst straight to a node too. A link whose address is its node's own is now left out.

**Cost.** One more connection to a balancer for every 50 watches there. A burst of watches begins 50 at a time, even if the balancer only passes TCP through. One that has waited 10 s gets `UNAVAILABLE`.

**Test.** Both cases of `TestWatchesDoNotFillTheConnectionThatWritesNeed` fail without the fixes.

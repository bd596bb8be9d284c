# Behind a balancer that ends HTTP/2, 100 watches hung every write

State: fixed for as long as watches stay open. A burst of new ones can still delay calls for 30 s.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** HAProxy allows 100 calls on a connection. With 100 watches open, every write of the same Go client, or of the same key at the proxy, waited out its deadline.

**Cause.** A link has one connection, and gRPC queues calls past its peer's limit. The check stream still answered, so nothing asked for another.

**Fix.** A link to an endpoint is renewed once it has 50 watches, as it is when it has aged. Its watches go on, and later calls take the new one. The tester's case now fails no write through the proxy.

**What remains.** Renewal takes 50 ms and a greeting. If the connection fills in that time, the calls past its limit wait until the old link is given up, after 30 s, and are then tried again. With 400 watches opened at once, one write of 90 missed its deadline of 5 s.
gRPC does not reveal the limit. Making every watch past the 50th wait for a new link would slow each burst of watches, even straight to a node, so that was not built. Other long streams are not counted, since they end.

**Cost.** One more connection to an endpoint for every 50 watches there.

**Tests.** `TestWatchesDoNotFillTheConnectionThatWritesNeed` fails without the fix. `TestAllOfABurstOfWatchesBeginBehindABalancer` is expected to fail.

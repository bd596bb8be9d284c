# Behind a balancer, a frozen node held the proxy's checks over HTTP for 18 s

State: fixed.

**Found by** an independent tester (a model), working on the proxy, as a lead.

**How it showed.** With the shipped HAProxy file and two nodes, one was stopped by SIGSTOP. If it had the proxy's connection for HTTP, checks waited up to 17.95 s, until HAProxy closed that.
If it had the stream, 16 checks of 40 in the next 8 s were refused.

**Cause.** The router watched only a link's stream, and took that to speak for its HTTP, which a balancer may have given to another node. And a new connection that went to the frozen node was waited for, for 5 s, while no other was tried.

**Fix.** When a request to an endpoint has waited 250 ms, a health check is sent on its connection. If that is silent for 500 ms, another connection is made. Only once that has answered are the reads moved to it, so a lone node that pauses fails nothing.
A new connection to an endpoint that is silent for 500 ms is joined by another, at doubling intervals, and the first to end is used.

**Cost.** Up to four health checks a second on a connection with slow calls, and up to three more connections while a node is slow to greet. A write is still sent only once, and waits for its 20 s.
A balancer that picks a node for each request defeats the health check.

**Test.** Both cases of `TestAFrozenNodeBehindABalancerHoldsUpNoRead` fail without the fix. With HAProxy, none of 160 checks then failed, and the slowest took 0.76 s.

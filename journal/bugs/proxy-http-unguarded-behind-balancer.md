# Behind a balancer, HTTP through the proxy had no guard against a node that was frozen with its clock

State: fixed for HTTP. Calls of gRPC that a balancer deals one by one are still as exposed as [any other client's](stopped-node-clock.md).

**Found by** an independent tester (a model), working on the clients, as a lead from the code.

**How it showed.** It was not shown on real processes. A request's expected clock names the node that greeted the stream, and any other node ignored it. A link's HTTP has its own connection, which a balancer may give to any node.

**Cause.** The clock was taken from one connection, and used on another.

**Fix.** A node that does not find its own clock in such a request catches up with the log first, and gives its clock in the response. The proxy sends that too from then on, for up to 16 nodes.

**Cost.** Behind a balancer, the first HTTP request of each key to each further node takes a trip to the leader, about every five minutes. One that chooses among over 16 nodes for each request makes that much more frequent.

**Test.** `TestHTTPThatReachesAnotherNodeThanTheStreamIsGuardedToo` fails without the node's part of the fix.

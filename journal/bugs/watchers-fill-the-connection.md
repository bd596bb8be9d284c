# 4,095 watchers blocked a client's writes

State: fixed.

**Found by** an independent tester (a model), working on the Go client.

**How it showed.** With 4,200 watchers open, a revocation through the same client waited out its deadline.

**Cause.** A node takes 4,096 calls on a connection, and gRPC queues the rest. [An earlier fix](watches-block-writes-behind-balancer.md) counted only watches, and only on links through a balancer. The package for Node.js had one connection for everything.

**Fix.** Every stream needs room on its link, and streams get only half of a connection: 2,048 calls straight to a node, and 50 otherwise. A watch that finds no room asks for a new link, and any other stream does after 250 ms. In Node.js, streams have connections of their own, with 50 on each.

**Cost.** Through a balancer, or a name that is not the node's own address, the 51st lookup or export at once waits until another ends, or for a new link.

**Tests.** `TestWatchesDoNotFillAConnectionStraightToANode` and `TestStreamsThatEndDoNotFillThatConnectionEither` fail without the fix, and so does "open streams leave room for a write" in Node.js.

The fix made `TestNoWayPassesOffAPartOfAnAnswer` hang, since its proxy now has two links. A retry went to the second, whose reader slept in the test's slow connection. gRPC spins between a failed write and the failed read, so the simulated clock never woke that reader. The test's reset now ends the sleep. Its rate, its moment and its checks are unchanged.

# The proxy took a full connection for a frozen node

State: fixed. It came with [another fix](frozen-node-behind-balancer.md), so no release has it.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** Behind a balancer that allows 100 requests on a connection, 100 reads that each took 2.8 s were all refused after 2 s.

**Cause.** The health check that probes a connection waited for a free stream, and that wait counted as the node's silence.

**Fix.** A probe begins only if it can be sent at once.

**What the fix first missed.** A connection that filled was never probed, so a frozen node's reads waited for the 20 s of HTTP/2's pings, or for their deadlines if the balancer answered those itself. Requests now leave each connection's last stream to the probe.

**Cost.** A connection to an endpoint carries one request fewer. One that allows only a single request still cannot be probed.

**Test.** `TestAFullConnectionIsNotTakenForAFrozenNode` fails without the first fix, and `TestReadsThatWouldFillAConnectionStillLeaveAFrozenNode` without the second.

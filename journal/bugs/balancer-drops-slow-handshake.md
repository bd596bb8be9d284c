# The shipped balancer dropped sound nodes whose first handshake was slow

State: fixed for handshakes of up to a second.

**Found by** `TestRollingRestartBehindHAProxy`, with the race detector on a busy machine.

**How it showed.** Just after it started, HAProxy marked both nodes down with "Layer6 timeout" after 500 ms, and closed their connections.

**Cause.** HAProxy limits a check's handshake to the interval between checks. And it needs only one failure, if that is a server's first check.

**Fix.** The interval is 1 s, and a node may miss 7 checks in place of 12. The test is unchanged.

**Cost.** A stopping node's notice of 2 s now leaves 1 s of slack, in place of 1.5 s. So the interval can grow no further.

**Test.** `TestHAProxyWaitsForASlowHandshake` runs the shipped file before servers whose handshakes take 650 ms. It fails with the old interval.

# HTTP watches and writes through the proxy never ended when their node froze

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** A watcher heard of no later revocation, and got no error.

**Cause.** HTTP/1.1 has no pings, and the transport had no timeout.

**Fix.** HTTP travels to the nodes as [HTTP/2](key-sent-without-proof.md), with the pings that gRPC has. So such a call fails after 20 s of silence.

**Cost.** None beyond that change.

**Test.** `TestAStreamOverHTTPFailsWithItsNode` and `TestAWriteOverHTTPGetsItsNodesStatus` fail without the fix.

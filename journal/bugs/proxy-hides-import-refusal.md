# The proxy turned a node's refusal of a large HTTP import into 503

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** About one in ten such imports was told to retry, in place of its bad row.

**Cause.** Over HTTP/1.1 the node answered and closed while the proxy was still sending, and the failed write won the race.

**Fix.** HTTP travels to the nodes as [HTTP/2](key-sent-without-proof.md), where an early answer ends only the upload.

**Cost.** None beyond that change.

**Test.** `TestAWriteOverHTTPGetsItsNodesStatus` has the case. The race needs real sockets, so only the tester's script was seen to fail without the fix.

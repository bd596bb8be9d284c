# A write over HTTP/2 with `Expect: 100-continue` got no final status from the proxy

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** The write was saved, and curl reported a protocol error.

**Cause.** The proxy passed on the node's 100, and its port took that for the last status.

**Fix.** `Expect` and `Upgrade` concern the proxy's own port, and are not passed on.

**Cost.** None.

**Test.** `TestAWriteOverHTTPGetsItsNodesStatus` fails without the fix.

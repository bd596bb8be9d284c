# The proxy ended a list over HTTP/2 as a success when its node died

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** A lookup gave 300 of 300,000 subjects, with status 200 and no error.

**Cause.** `httputil.ReverseProxy` abandons a response after a failed copy only if the context names an `http.Server`. Pemba's own HTTP/2 port did not put one there.

**Fix.** The port does, so the stream is reset.

**Cost.** None.

**Test.** `TestAStreamOverHTTPFailsWithItsNode` fails without the fix.

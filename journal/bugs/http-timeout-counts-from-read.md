# A write over HTTP was saved after its timeout

State: fixed. It was a known issue.

**Found by** a reader (a model) of the argument for [late writes](abandoned-write-lands-late.md).

**How it showed.** Writes with `Grpc-Timeout: 700m` were sent to a node and to a proxy that were paused for 2 s, and no hang-up followed. All 40 were saved. Now none is, and all are with a timeout of 20 s.

**Cause.** The gateway counted the timeout from when it read the request, and the proxy passed the header on unchanged.

**Fix.** The port dates a change's timeout from its arrival (`front/webtimeout.go`). Over HTTP/2 that is as for gRPC. Over HTTP/1.1 it is the kernel's time for the last byte, since such a connection carries one request at a time. The proxy sends on what is left, beside its reading of the node's clock.

**Cost.** One `getsockopt` for each change over HTTP/1.1 that has the header.

**Tests.** `TestTheTimeoutOfAWriteOverHTTPRunsWhileItWaitsInTheSocket` and `TestAWriteOverHTTPIsNotSavedAfterItsTimeout`.

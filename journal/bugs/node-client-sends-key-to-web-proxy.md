# Calls in plaintext took the key to a web proxy

State: fixed.

**Found by** an independent tester (a model), working on the package for Node.js.

**How it showed.** With `https_proxy` set, calls for 127.0.0.1 were tunnelled through that proxy, with the key in the clear.

**Cause.** gRPC for Node.js heeds that variable for every address. Go's spares only loopback, so the Go client and the commands did the same for `0.0.0.0`, and for any address with plaintext turned on. `pemba proxy` dials for itself, and never did.

**Fix.** No client or command uses a web proxy without TLS.

Another independent tester (a model) later read that a bucket at an `http://` endpoint still heeded `http_proxy`. It no longer does (`TestOnlyABucketWithTLSIsReachedThroughAWebProxy`).

**Cost.** A setup that sent plaintext through a web proxy on purpose must use TLS.

**Tests.** `TestNoCallInPlaintextGoesToAWebProxy`, and the test of that name in Node.js, fail without the fix.

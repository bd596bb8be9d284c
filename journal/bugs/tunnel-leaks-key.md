# Through a tunnel, the Go client sent its key to another service

State: fixed. X84.

Found by an independent tester (a model), working on the Go client.

**How it showed.** A node called itself 127.0.0.1:50051, and whatever had that port on the application's machine got the key in plaintext.

**Cause.** The client sent the key to any address that a node named.

**Fix.** Unless TLS is verified, a learned address must first answer a challenge, on the health check, with a MAC of its address and history under a secret from the greeting. Loopback addresses are tried only if the endpoint has the greeting node's own port. That rule alone would fail for a tunnel that keeps the port.

**Cost.** One more round trip for each such connection. Without TLS, the client uses only its endpoints among nodes of an earlier release.

**Test.** `TestTheKeyGoesToNoStrangerAtANodesAddress` and `TestChecksDoNotGoToACopyAtANodesAddress`. Both fail without the fix, and the script now passes.

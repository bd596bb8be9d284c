# Behind a balancer, a graceful stop held up every check of the Go client

State: fixed. X110, for the Go client.

Found by an independent tester (a model), working on the Go client.

**How it showed.** No check was answered for the whole of a node's notice.

**Cause.** The node refused new check streams, and the client kept trying on the same connection.

**Fix.** Each link has a new connection. A node that has given notice accepts a stream, and says that it is stopping. The client uses that only as a last resort, and ends it at GOAWAY. Released clients would not, so they are refused as before.

**Cost.** A handshake for each attempt to reach a node, at most one a second while it is down.

**Test.** `TestBehindABalancerNoCheckWaitsForAStoppingOrFrozenNode`. It fails without the fix, and the script now passes.

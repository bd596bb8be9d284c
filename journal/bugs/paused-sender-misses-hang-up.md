# A node or proxy that was paused as it sent a write on missed its caller's hang-up

State: fixed, but for the cases under "What is left".

**Found by** an independent tester (a model) for the proxy. The script that reproduced it also showed it for the node.

**How it showed.** 24 callers wrote over HTTP with no deadline. The process was paused, they hung up, and their grants were revoked through another node. In 25 pauses of each, the node then undid 23 revocations, and the proxy one. With the fixes, and pauses of just over 2 s, neither undid any in 20.

**Cause.** Each looks for a hang-up, and then sends. A pause can fall between the two, and no look can be made atomic with a write to a socket.

**Fix.** A look is good only for a while, and the next process judges that.

- The proxy sends the reading of the node's clock by which the write must have arrived. The node refuses a later one, and the proxy looks again. The time is 250 ms, and four times as long for each of three more tries. So the proxy now keeps a change over HTTP of up to 256 KiB.
- A node gives each attempt at a write with no deadline a limit of 2 s, which the leader judges as it does a deadline. After one has run out, the node gives 4 s for a while, so that a slow log does not get every write twice.

| Considered | Why not |
|---|---|
| The node pings the proxy before it commits | The proxy's gRPC answers a ping whether or not its port has read the hang-up |
| Look again at the log's door | The gap before the socket's write remains |
| A limit of 1 s | Every write in an election took another trip |

**Cost.** A write that is held up for longer is sent again. Each proxied change has one more header, and each proposal a limit, of 8 bytes.

**What is left.** A shorter pause. An import, and a body over HTTP that is larger or has no stated length, are not kept for another try, and so get no limit at the proxy. An import gets none at the node. The node's limit needs format 7.

**Tests.** `TestAWriteThatIsHeldUpInAProxyIsSavedOnlyIfItsCallerStillWaits` and `TestAWriteWithNoDeadlineIsNotSavedLongAfterItsCallerHasHungUp`.

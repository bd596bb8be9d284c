# A node or proxy that was paused as it sent a write on missed its caller's hang-up

State: fixed, but for the cases under "What is left".

**Found by** an independent tester (a model) for the proxy. The script that reproduced it also showed it for the node.

**How it showed.** 24 callers wrote over HTTP with no deadline. The process was paused, they hung up, and their grants were revoked through another node. In 25 pauses of each, the node then undid 23 revocations, and the proxy one. With the fixes, and pauses of just over 2 s, neither undid any in 20.

**Cause.** Each looks for a hang-up, and then sends. A pause can fall between the two, and no look can be made atomic with a write to a socket.

**Fix.** A look is good only for a while, and the next process judges that.

- The proxy sends the reading of the node's clock by which the write must have arrived. The node refuses a later one, and the proxy looks again. The time is 250 ms, and four times as long for each of three more tries. So the proxy now keeps a change over HTTP of up to 256 KiB.
- A node gives each attempt at a write with no deadline a limit of 2 s, which the leader judges as it does a deadline.

| Considered | Why not |
|---|---|
| The node pings the proxy before it commits | The proxy's gRPC answers a ping whether or not its port has read the hang-up |
| Look again at the log's door | The gap before the socket's write remains |
| A limit of 1 s | Every write in an election took another trip |

**A regression.** The first version had fixed times, and sized them by the request. An independent tester (a model) showed that any longer queue then had nearly every write sent twice: a proxy on a link of 1 MB/s fell from 40 writes a second to 22, and a deletion of 30,000 rows took 11.4 s in place of 5.8.
Each limit is now at least twice what writes have lately taken. That at first let one pause lengthen the limits for the next, and 8 revocations were undone in 30 pauses. So one quick write of the same kind now ends the allowance. The node goes by the proposal's size, and gives none to one of over 256 KiB. `TestASlowLogIsNotGivenEveryWriteTwice` and `TestAProxyDoesNotSendEveryWriteTwiceOnASlowWay` show that. The deletion now takes 6.6 s. That proxy's link carries 1.1 to 1.2 times the writes' bytes in a run of 8 s, in place of 1.8, and gave 30 to 34 writes a second on a crowded machine.

**Cost.** When the way suddenly becomes slower, the writes that are then on it are sent again. Each proxied change has one more header, and each proposal a limit, of 8 bytes.

**What is left.** A shorter pause, or one while writes are slow. An import, and a body over HTTP that is larger or has no stated length, are not kept for another try, and so get no limit at the proxy. At the node, an import or a large write has since been given [a lease](../leases.md). The node's limit needs format 7.

**Tests.** `TestAWriteThatIsHeldUpInAProxyIsSavedOnlyIfItsCallerStillWaits` and `TestAWriteWithNoDeadlineIsNotSavedLongAfterItsCallerHasHungUp`.

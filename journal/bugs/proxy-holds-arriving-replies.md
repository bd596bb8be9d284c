# Large replies on a slow link take a proxy past its memory

State: fixed for each connection. A proxy still does not charge for the replies that are arriving.

Found by an independent tester (a model), working on the system at its limits.

**How it showed.** 600 calls of Expand or export at once, each of 3.5 MB, over a link of 200 Mbit/s, took a proxy to 641 to 806 MiB. It refused none. That needed a node with `--memory 32GiB`.

**Cause.** A reply is received whole before it is charged, and HTTP/2 interleaves the replies.

**Fix.** A port sends at most four messages of over 64 KiB at a time on one connection. The others wait at the node, which has charged for them, and begin in order. Our first version had no order, and an independent tester (a model) saw by reading that one reply could starve. A message that waits for its own stream's window does not count, and nor do the answers on a stream of checks. A call that waits for its turn is not taken for idle while the others go on.

| Other ways | Verdict, by reading |
|---|---|
| Charge by a message's length prefix | grpc-go has no hook between the prefix and the body. The proxy would have to parse HTTP/2 beneath it, in both directions, and could then only refuse |
| Charge a window for each call that may have large replies | It would refuse the 65th small Expand, and would not bound large ones |

**On real processes.** 250 calls of Expand, each of about 3.5 MB, went through a proxy and a link of about 40 MB/s. The proxy peaked at 397 MiB before, and at 219 with the fix. All were answered, in 22 s either way. Those are single runs with no limit on memory, so they include garbage.

**What remains.** A proxy can hold a few unfinished replies for each node and key. With dozens of nodes that all send it large replies over a slow link, or behind a balancer that ends HTTP/2 and buffers them, that can still be hundreds of megabytes. Nodes of version 7 interleave as before.

**Cost.** A large reply can wait behind four others on its connection. Speed was not measured.

**Tests.** `TestAClientOnASlowLinkHoldsPartsOfOnlyAFewLargeReplies`: without the fix the client holds 2.6 to 3.2 MB of the 5.2 MB, where the bound is 0.5. `TestLargeRepliesThatAreUnreadOrCancelledHoldUpNoOther` holds the other side, and `TestLargeRepliesBeginInTheOrderInWhichTheyWereReady` the order. `TestAProxyChargesForTheLargeRepliesThatAreArriving` is expected to fail: the proxy holds 800 KB of four replies, and has charged 33 KB.

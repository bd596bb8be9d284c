# A paused node or proxy saved a write after its caller had given up

State: fixed for a write with the header `Pemba-Not-After`, and for one with a gRPC deadline [from the moment that it reaches the machine](#a-deadline-without-the-header). For the time before that, `TestAWriteThatIsHeldUpInTheNetworkUndoesNoLaterRevocation` is expected to fail.

**Found by** an independent tester (a model).

**How it showed.** A grant was sent to a paused node or proxy, and timed out. The user was shut out through another node. The first process woke and saved the grant, in 14 of 15 pauses.

**Causes.**

1. The HTTP gateway dropped `Pemba-Not-After`, and the manual did not name the header. Over gRPC only its first value counted, and a large import was judged only by its node, whose head may be old.
2. A call's context ends when the port reads the hang-up. After a pause the request and the hang-up are both in the socket, and the request comes first. A gRPC deadline does not help, since it counts from the read.

**Fix.**

1. `wire.Until` reads the header for every transport, and the earliest value counts. Imports put it in their proposals, as writes did. A late call gets `DEADLINE_EXCEEDED` with a reason of its own.
   The old refusal told the router to greet the node again, so one caller's late write would have closed the link that the proxy shares among all calls of that key. The router now does so only when its own limit has passed.
2. A change goes ahead only once the port has handled every byte that had reached the machine when the change was ready, and only if the connection is still open. `hangup.Check` asks that in `feed.Client.Commit`, and where the proxy passes on a change.
   An inline write has no goroutine, so the port holds it until the end of the read that reaches that position.

| Considered | Why not |
|---|---|
| Only ask the kernel whether the peer has closed | gRPC cancels with a frame, and leaves the connection open |
| Look only to the end of the current read | After a pause the reset is often many reads behind its request |
| Ping the client before each write, as an import does | It adds a round trip to every write, and a balancer answers the ping itself |
| Read until the socket is empty | A busy connection is never empty |
| Notice that the process was paused | That is a guess about time, and a process that is only behind has the same fault |

**Wrong guess.** The first version counted the bytes in the kernel and those in the inbox. Where a goroutine reads the socket, the test caught bytes that were in neither. They now move under the socket's lock.

A node also gave up a proposal that it had sent as soon as its own head passed the limit, and said that it might be saved. One run in twenty of a test showed that. It now waits for the log's verdict.

**While the log's time is in doubt,** it may be hours behind the caller's clock, and a limit that has passed would seem to be ahead. So a call with a limit is then refused.
The Go client's own limit is reckoned from the log's time, and revocations must go on, so the client marks that value with a plus sign, which version 6 reads as the same number. The writes of a Go client of version 6 are refused in that state.
Judging by the node's own clock was rejected, since on a single machine that is the clock in doubt. So was trusting any limit within a minute of the log's time, since a reboot leaves it about that far behind.

**Measured.** On real processes, with no header, 1,320 writes were sent to a paused node and proxy by HTTP/1.1 and gRPC, and abandoned by a close or a reset. Version 6 saved 192, and this version none. With no hang-up it saved all 1,320.

**Cost.** One `poll` for each read that brings inline writes, or for each other change, and an `ioctl` if more has arrived. Such a write then waits for the connection's next read. Checks pay one more lock for each read.
A client that closes its sending side of the connection and still waits for the answer is taken to have gone, as net/http already took it.

**Tests.** `TestAWriteWhoseCancellationIsAlreadyInTheSocketIsNotMade`, `TestAHangUpIsSeenBehindAnUnreadBodyOfHTTP1`, `TestNoWayMakesAChangeAfterItsNotAfter`, `TestWhileTheLogsTimeIsInDoubtOnlyTheClientsOwnLimitIsJudgedByIt` and `TestALargeImportIsNotCommittedAfterItsNotAfter` each fail without their part of the fix.

## A deadline without the header

A reader (a model) found that the argument for the remainder did not cover a gRPC call with a deadline. On real processes, 960 writes with a timeout of 700 ms were sent to a node and a proxy that were paused for 2 s, and no hang-up followed. All 960 were saved. Now none is, and all are with a timeout of 20 s.

**Two causes.** The timeout counted from the read. And once a proposal had left its node, nothing judged the deadline.

**The arrival** (`front/arrival.go`). The port knows when it last found a socket quiet, and its poller now looks at least every 50 ms. A change's timeout counts from 50 ms after that look, or from the read if that is earlier. A running process therefore takes nothing off.
Where a read leaves bytes behind, the port notes how many had arrived by then, so that a long backlog does not date new requests from its start.

| Considered | Why not |
|---|---|
| The kernel's time of arrival, which was the first plan | `TCP_INFO` tells of the newest byte, and `SO_TIMESTAMP` of the newest packet that was merged into a buffer. One ping before the wake makes an old request new. It is used only before a connection has shown a key, when the poller does not watch it |
| The connection's previous read | The first write after a quiet hour would be refused |
| Suspect all calls for a second after a pause | That is a guess, and each stall would cost a second of writes |
| The same for reads | A late read does no harm, and its caller may still be waiting |

**The leader's verdict.** `caller.Until` puts the deadline in the proposal, in the log's time. The node's own clock may be wrong, so it adds the time that is left to the log's time in a probe's answer (`Proofs.LogTimeAt`).
That is early by a trip from the leader, which costs nothing: the acknowledgement would have to make the same trip. While the log's time is in doubt the deadline is left out, since revocations must go on.

**The way from the proxy.** The first version left this out, as time before the machine. An independent tester (a model) showed that a proxy which was paused while sending still undid revocations, 7 and 15 times in two runs, and that the argument was false for our own clients.
Each of their tries already carries the node's clock as they reckon it, so the node now counts the timeout from that reading. It trails by the greeting's trip, so a try that is late on arrival tells the client to greet again, which a client that still waits does. Keeping the old link meanwhile was tried, but the proxy repeats a refused try at once, and used up its tries there.
The same tester then found that a greeting which was slow, but by less than the timeout, left every write too little time for up to five minutes. A client now also greets again when a node gives up early by no more than the greeting took (`TestASlowGreetingTakesTimeOffOnlyOneWriteOfAProxy`).
A limit in `Pemba-Not-After` would also pass a balancer of calls. But a near limit refuses deletions while the log's time is in doubt, and the time in a greeting of version 6 can be seconds old.

**Cost.** An idle port wakes 20 times a second. Each look reads the clock, and a read that fills its 32 KiB costs a `poll` and an `ioctl`. A write that arrives at the end of a pause is dated from its start, so it may time out while its caller still waits.

**What remains.** Time before the machine, for any other client: a request that is late looks just like one that was sent later with the same timeout. The same holds for a request that is followed by other bytes on a connection that has not shown a key, since nothing has a time for it. To refuse those is to refuse every write with a deadline, or the first on every connection.
The deadline has since been made to hold [over HTTP](http-timeout-counts-from-read.md) and [in a doubt](deadline-ignored-in-doubt.md), and [a paused sender](paused-sender-misses-hang-up.md) no longer misses a hang-up.

**Tests.** `TestTheTimeoutOfAWriteRunsWhileItWaitsInTheSocket`, `TestAnIdlePollerGoesOnLooking`, `TestAWriteThatIsHeldUpBehindAProxyIsNotSavedAfterItsDeadline`, `TestAWriteThatReachesTheLogAfterItsDeadlineIsNotSaved` and `TestAccessIsRevokedByACallWithADeadlineWhileTheLogsTimeIsInDoubt` each fail without their part.

## Details that the manual leaves out

- A node or proxy passes on no write whose caller it can see has gone, because the connection was closed or the call was cancelled. Nor does the log save a write after its gRPC deadline. That includes the time for which the write waited in a paused node or proxy, to within 50 ms, so a write that is sent to a process as it wakes may time out early.
- gRPC sends a deadline as a length of time, which cannot include the time before the request reached the machine that you called. The Go client and the proxy add that time themselves. And a caller with no deadline looks like one that still waits, if a balancer keeps its connection open.
- The Go client adds a value of `Pemba-Not-After` to each try, a minute ahead of the log's own time, and begins it with `+` so that it counts even while the time is in doubt.

# A connection that the node closed could be running a write, which curl then sent again

State: fixed, but for a long reply at the end of a stop. The close for room came with [a fix from the work on the fourth version](idle-connections-block-deletion.md). The other ways were older.

**Found by** an independent tester (a model), working on access and connections. The other ways were found by reading every path that closes a connection.

**How it showed.** A large call had a small node close 51 of 60 busy HTTP/1.1 connections, beside 3,900 leaked ones. Some had begun a write, which was saved and got no reply.
curl repeats a request whose reused connection ends before any of the reply. So 7 saved creations were answered `ALREADY_EXISTS`, and 11 touches were committed twice.

**Cause.** The decision to close and the start of a handler did not exclude each other. The search also took the oldest connections, and not those that had been idle longest.

**Fix.**

| The close | What was wrong | Now |
|---|---|---|
| HTTP/1.1, for room or at the limit | A request could begin between the test for idleness and the close | Both change one state, and only one succeeds |
| HTTP/2, for room or at the limit | A reply that had not left within a second was dropped | It closes once the client's kernel has every reply, or after 2 minutes |
| A connection without a key, displaced or timed out | Its first request with a key could be read just then, and run | That request is not run, and HTTP/2 tells the client so |
| The end of a stop's 5 s | Calls that were still running were cut | They get `UNAVAILABLE`, or 503, which clients do not repeat by themselves |
| The start of a stop | A connection that had just greeted could keep a deadline of a second | The deadline is lifted under the server's lock |

Each socket notes when it last became idle, and the search goes by that. Closes for age, and net/http's own for idleness, were sound.

**What remains.** A reply that has begun is cut at the end of a stop. A client that leaves megabytes unread, or reads nothing for minutes, still loses its connection with all its calls.
An HTTP/1.1 request that meets a close still gets no reply, but is never run.

## Why no fix is possible

This is about a reply that has begun. A client that will read the rest in a minute looks, until then, like one that never will. A stop must end in bounded time, or any client could keep a node from being restarted, and the process's supervisor would kill it and cut the same reply.
What can be promised is that the cut is seen as a failure, and is not sent again unasked. `TestAReplyThatAStopCutsIsAFailure` holds the first, and clients repeat only a request that got no byte of its reply. `TestAReplyThatHasBegunOutlastsAStop` is expected to fail.

**Cost.** One reading of the clock whenever a connection becomes idle. A stop may take a second longer.

**Tests.** `TestARequestThatMeetsACloseIsAnsweredOrNeverRun` fails without the fix for each of the first four rows, and `TestTheLongestIdleConnectionIsClosedFirst` for the order.
`TestAReplyThatTheKernelStillHoldsKeepsItsConnectionOpen` covers the kernel's part. The last row was found by reading, and has no test.
The script failed at its first try before the fix. After it, four tries of about 45,000 writes each closed no busy connection.

The same tester later showed the second row with a slow reader that had a large window. Its script passes with this fix.

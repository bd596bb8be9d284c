# A check that came through a proxy runs on after its deadline

State: fixed.

Found by an independent tester (a model), working on the system at its limits.

**How it showed.** After a burst of costly checks with deadlines of 100 ms, the node kept both cores busy for 27 s, and the key's other long checks failed. Sent directly, none failed.

**Cause.** The check stream carries neither a deadline nor a cancellation for a query, so each runs to its end or to 30 s.

**Fix.** Each query carries its remaining time, if the node has said in its greeting that it takes that. The node makes a context of it only for a check that takes long.
We first sent milliseconds, in two more bytes. A test of a slow link then got 89% of the answers that it expects, so the time is now rounded up, by at most a quarter, to six bits that a query had to spare.

**Cancellations** came later. Every 50 ms a link ends the checks whose callers have gone, and sends its node a notice of their IDs, if the node's greeting says that it takes those. We had rejected that, since IDs are reused and workers take one stream's messages in parallel.
But messages are *parsed* in order, and the node acts on a notice as it parses it. The client keeps an ID until its reply comes, and makes the notice as it sends it, so a notice never follows a query that has reused one of its IDs.
The node can end only a check that has taken long enough to have a context. Remembering the others would take memory that the client controls, so the client repeats the notice instead.

**Cost.** A link that has checks pending asks each one's caller every 50 ms. A check that waits for a token, or for over 100 ms, has an entry in a map. Speed was not measured.

**What remains.** A check that the Go client's `Start` began is not ended by a cancellation, since its callback is promised the current try's answer. A node reads no notice while it leaves the stream unread. The tester's run on real processes was not repeated.

**Test.** `TestACheckEndsAtItsNodeOnceItsCallerHasGivenUp` was an expected failure. It could never have passed, since it counted the proxy's idle stream, 65 KiB, only in the second of its two measurements. It now opens that stream first, and still fails without the fix.
`TestACheckEndsAtItsNodeOnceItsCallerHasCancelledIt` was an expected failure too. `TestCancellingSomeChecksOfAGoClientEndsThoseAndNoOthers` has IDs reused meanwhile.

# A check that came through a proxy runs on after its deadline

State: fixed for deadlines. Open for cancellations.

Found by an independent tester (a model), working on the system at its limits.

**How it showed.** After a burst of costly checks with deadlines of 100 ms, the node kept both cores busy for 27 s, and the key's other long checks failed. Sent directly, none failed.

**Cause.** The check stream carries neither a deadline nor a cancellation for a query, so each runs to its end or to 30 s.

**Fix.** Each query carries its remaining time, if the node has said in its greeting that it takes that. The node makes a context of it only for a check that takes long.
We first sent milliseconds, in two more bytes. A test of a slow link then got 89% of the answers that it expects, so the time is now rounded up, by at most a quarter, to six bits that a query had to spare.
A list of the queries that were given up would cover cancellations too. We did not build it: IDs are reused, and workers take one stream's messages in parallel, so a late notice could end another check.

**What remains.** A check that is cancelled before its deadline runs until that deadline. With none, it runs for about 10 s. The tester's run on real processes was not repeated.

**Test.** `TestACheckEndsAtItsNodeOnceItsCallerHasGivenUp` was an expected failure. It could never have passed, since it counted the proxy's idle stream, 65 KiB, only in the second of its two measurements. It now opens that stream first, and still fails without the fix.
`TestACheckEndsAtItsNodeOnceItsCallerHasCancelledIt` is expected to fail.

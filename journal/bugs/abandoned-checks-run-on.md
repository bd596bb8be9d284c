# A check that came through a proxy runs on after its deadline

State: open.

Found by an independent tester (a model), working on the system at its limits.

**How it showed.** After a burst of costly checks with deadlines of 100 ms, the node kept both cores busy for 27 s, and the key's other long checks failed. Sent directly, none failed.

**Cause.** The check stream carries neither a deadline nor a cancellation for a query, so each runs to its end or to 30 s.

**What is left to try.** Send each query's remaining time, or the queries that were given up. That changes the stream's protocol. Nothing has been tried.

**Test.** `TestACheckEndsAtItsNodeOnceItsCallerHasGivenUp` is an expected failure.

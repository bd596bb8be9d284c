# A proxy goes on sending checks whose callers have given up

State: fixed.

Found by an independent tester (a model), working on the system at its limits.

**How it showed.** A burst of 20 s, with deadlines of 100 ms, was more than a link of 10 Mbit/s could carry. Almost nothing was refused, and every check then timed out for 55 s more. A heavier burst took the proxy to 540 MiB. By reading, the Go client has the same fault.

**Cause.** An expired check leaves the link's count, but its bytes stay in the outbox, which has no bound. A link counts as overloaded only while it holds 256 live checks.

**Fix.** A link counts the checks that its node has yet to read, expired or not, towards its backlog. When checks expire, it takes their queries out of the outbox. The Go client's checks now expire at their context's deadline too, and not only after 10 s.
A link also [refuses a check that would expire in its queue](../one-verdict.md#the-router).

**What remains.** What gRPC and the kernel have already taken is still sent: about 1 MiB for each link. The tester's run on real processes was not repeated.

**Tests.** `TestChecksThatHaveExpiredDoNotHoldUpLaterOnes` was an expected failure. `TestOnlyTheChecksThatAreStillWantedAreSent` is new.

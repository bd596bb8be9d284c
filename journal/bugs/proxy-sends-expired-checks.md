# A proxy goes on sending checks whose callers have given up

State: open.

Found by an independent tester (a model), working on the system at its limits.

**How it showed.** A burst of 20 s, with deadlines of 100 ms, was more than a link of 10 Mbit/s could carry. Almost nothing was refused, and every check then timed out for 55 s more. A heavier burst took the proxy to 540 MiB. By reading, the Go client has the same fault.

**Cause.** An expired check leaves the link's count, but its bytes stay in the outbox, which has no bound. A link counts as overloaded only while it holds 256 live checks.

**What is left to try.** Count unsent and unacknowledged checks towards the backlog, expired or not, and drop the expired ones before they are sent. Nothing has been tried.

**Test.** `TestChecksThatHaveExpiredDoNotHoldUpLaterOnes` is an expected failure.

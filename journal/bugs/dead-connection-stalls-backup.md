# A silent HTTP/2 connection stopped a continuous backup

State: fixed.

Found by an independent tester (a model), working on buckets.

**How it showed.** After a relay dropped the open connection, every retry used it again, and the command had not ended after 700 s.

**Cause.** Giving up a try in HTTP/2 resets only its stream. Each waiter for the lock's renewal then took five minutes of its own.

**Fix.** The client speaks only HTTP/1.1, as Amazon's S3 does, where a try that is given up closes its connection. Those who have waited for a renewal share its failure.

**Cost.** None that was measured.

**Test.** `TestATryThatIsGivenUpCannotLeaveItsConnectionToTheNext` fails without it. The script passes. No test has the shared failure.

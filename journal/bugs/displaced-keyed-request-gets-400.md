# A sound request got 400 when callers without a key displaced its new connection

State: fixed.

**Found by** an independent tester (a model), working on the fixes of connections.

**How it showed.** Beside 500 silent connections, 108 of about 5,500 requests with a key got `400 Bad Request`, which nobody retries. None of them was run.

**Cause.** A dismissal fails the connection's reads at once, and closes it a moment later. net/http took the request that had been cut short for a malformed one, and said so in that moment.

**Fix.** Nothing is written to an HTTP/1.1 connection that has been dismissed.

**Cost.** None.

**Test.** `TestARequestThatIsCutShortByADismissalIsNotCalledBad` fails without the fix. The tester's load was not run again.

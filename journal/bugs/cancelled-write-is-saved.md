# A cancelled write was saved, and its error did not say that it might be

State: fixed. X81.

Found by an independent tester (a model), working on the Go client.

**How it showed.** A context that was cancelled 25 ms into a write gave a bare `CANCELLED`.

**Cause.** Only `UNAVAILABLE` and timeouts put a first try in doubt.

**Fix.** So do `CANCELLED`, `UNKNOWN` and `INTERNAL`, once the try has been sent.

**Cost.** The last two are reported as `UNAVAILABLE`.

**Test.** `TestACancelledWriteSaysThatItMayBeSaved`. It fails without the fix, and the script now passes.

# A stopping proxy ended a waiting Watch as cancelled

State: fixed.

**Found by** an independent tester (a model), in the judge's fast mode with seed 23.

**How it showed.** A Watch that was waiting for a node when its proxy was stopped ended with `CANCELLED`, where a fault must give `UNAVAILABLE`. A client would not retry it. Version 7 did the same.

**Cause.** The proxy gave the reason for the end only once the stream had been opened.

**Fix.** The errors from before that give it too.

**Cost.** None.

**Test.** `TestAStoppingProxyEndsAWatchThatWaitsForANodeAsUnavailable` failed without the fix.

# Health passed while a wrong clock had every check refused

State: fixed.

**Found by** an independent tester (a model), working on wrong clocks.

**How it showed.** A lone voter's clock stepped a minute ahead under a schema with expiry. `/healthz` passed in 20 samples of 20, and every check was refused.

**Cause.** Health asked about freshness, but not about the log's time.

**Fix.** Health asks for the same [proved snapshot](../proved-snapshots.md) as a check. The streams of the Go client and the proxy stay open, since writes go on and no other node would do better.

**What that caused.** A balancer that followed health then sent no node any write either, so nobody could revoke access through it. Health for the service `pemba.v1.ChangeService` now ignores the doubt, and the shipped files for HAProxy and Kubernetes ask for that. The fifth release does not know that name.

**Cost.** A balancer that asks for plain `/healthz` must be changed, or it stops writes while the time is in doubt.

**Test.** `TestNoBanIsIgnoredWhileALoneVotersClockIsAhead` now asks about health too, and fails without the fix.

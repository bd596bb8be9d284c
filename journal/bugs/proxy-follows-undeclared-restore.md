# In an outage, the proxy and the Go client moved to a restore or a copy

State: fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A user was revoked through a proxy after a backup. The server was killed, and another came up at its address with that backup, or on a copy of the folder. Within two seconds the proxy allowed the user, and acknowledged writes.

**Cause.** The client inferred from timing that a restore or a copy was the successor.

**Fix.** [Succession is declared](../succession.md).

**Tests.** `TestADrillThatIsFirstMetInAnOutageIsNotFollowed` was an expected failure. `TestClientsFollowOnlyWhatContinuesOrIsPromoted` covers the whole kind.

# Copies that were put back beside a running voter split the nodes

State: fixed. A gap in the fix of [accepted-loss-token-allows](accepted-loss-token-allows.md).

**Found by** an independent tester (a model), working on that fix.

**How it showed.** A leader was cut off with uncommitted writes. The other two were copied, acknowledged a revocation, and were put back. The old leader won, and the nodes that held the revocation took its records on top. They then disagreed with the others for good.

**Cause.** A voter withheld inherited records only after a start or an accepted loss. This one had had neither, so it sent them before its first batch began the epoch.

**Fix.** Every voter withholds its records whenever the last batch that it applied is not a sitting leader's.

**Cost.** At a failover, the old leader's last records reach the nodes one commit later.

**Test.** `TestANodeStopsIfCopiesArePutBackBesideALeaderThatWasCutOff` fails without the fix.

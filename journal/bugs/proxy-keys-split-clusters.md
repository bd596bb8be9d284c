# One proxy sent different keys to different clusters

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** After a restore, an old machine came back behind a second endpoint. A key that then made its first call could go there, and have its revocations acknowledged by the abandoned cluster.

**Cause.** Each key's router chose a history for itself, and a new one took whichever endpoint greeted first. Routers told each other afterwards.

**Fix.** The group of routers has one history, one directory and one set of links, so two keys cannot differ. A move also needs each other endpoint to have been tried and to have failed: one with no link may only be slower to greet. The code by which routers copied and told each other is gone.

**Cost.** A move waits for a try of every other endpoint, which takes up to 5 s if one is silent. An idle proxy no longer forgets its cluster, so it has the Go client's [unused-endpoint-after-cold-start](unused-endpoint-after-cold-start.md) for every key.

**Test.** `TestNoKeyGoesBackToAClusterThatTheProxyHasLeft` and `TestAGroupWithNoRouterLeftKeepsItsCluster` fail without the fix.

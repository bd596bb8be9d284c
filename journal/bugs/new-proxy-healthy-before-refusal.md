# A new proxy passed health checks in front of a cluster that it would refuse

State: fixed, for nodes of version 8.

**Found by** a model, as a lead. A simulation reproduced it.

**How it showed.** A proxy that had had no call passed `/healthz` in front of a restore that awaited a promotion, and then refused every call. The same held for a cluster that did not meet its pin.

**Cause.** A proxy judges a cluster by its greeting, which needs a key. Until a call brought one, it only asked the node's own health.

**Fix.** A proxy that has met no cluster sends its pin with that health check, and the node says whether such a client would take the cluster.

**What failed.** The node first told its ID, so that the proxy could judge. `TestAStrangerIsNotGreeted` rightly refused that.

**Cost.** Anybody who can reach a node can learn whether its cluster awaits a promotion, and can test a guess at its ID.

**Test.** `TestAGroupWithNoKeyIsHealthyOnlyIfItWouldUseTheCluster` fails without the fix.

# A new cluster never served if all its nodes were newer than its voters

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** A node stayed unhealthy at its first start beside voters of the third release. It took a new cluster in which no node was of that release. A node that was added to a cluster with data, or refilled in one, served at once, with one voter or three.

**Cause.** A node proposed the first placement at its own newest format. The voters refused that, since they did not read it, and the node proposed the same again for ever.

**Fix.** After that refusal the node proposes the format below. The cluster is then like any other in an upgrade, and its format rises once the voters have been upgraded.

**Cost.** None. A new cluster should still start on one version: the log does not wait to hear from every member, so an older one may meet a format at which it stops.

**Test.** `TestNewNodesFoundAClusterOnVotersOfAnEarlierFormat` fails without the fix.

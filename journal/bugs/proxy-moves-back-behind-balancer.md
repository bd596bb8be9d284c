# Behind a balancer, one new connection could move a client or a whole proxy to an abandoned cluster

State: fixed for an abandoned cluster and for an unrelated one. A restore or a copy of the live one is [stray-taken-for-successor](stray-taken-for-successor.md).

**Found by** an independent tester (a model), working on the proxy, as a lead. A test then showed it.

**How it showed.** After a restore, a machine of the old cluster was still behind the balancer. A new key's first connection reached it, and every key moved there: revoked users were allowed, and revocations were acknowledged by the wrong cluster.
The Go client did the same when it connected again.

**Cause.** The client follows an endpoint to another cluster unless a rival still answers for its own, and a connection to the same address was no rival. That is how it follows a balancer to a restored cluster. Nothing said which of two clusters came first.

**Fix.** A node's greeting names the clusters that its own was restored from, and the client never moves to one of those. It goes back from a copy only when it has no connection to the present cluster, at any address.

Counting connections alone would not do. A Go client behind a balancer has one, and whenever that ends, the next may reach the old machine.

**What the fix first missed.** It matched those names with one that the stray node gave in the same header. A second tester (a model) showed that a stray of the fifth version gives none, and an abandoned cluster is the one that nobody upgrades.
The live cluster now works out the names that its ancestors' nodes have always given, so nothing is needed of the stray. The live cluster itself must have been upgraded.

The same tester's script showed the proxy still refusing after the live cluster was back. Its connection for HTTP had been given to the stray, and stayed there for as long as the stream beside it was sound. After that refusal it now makes another (`TestHTTPDoesNotStayWithAStrayBehindABalancer`).
Ending the whole link was tried first. A balancer that deals in turn then gave every stream to the live cluster, and every connection for HTTP to the stray.
The pause after meeting a stray is now random, so that a balancer which deals in turn cannot keep step with it.

A stray that lacks the caller's key said only that, with 403, and so kept the connection. Each new connection for HTTP now asks its node's history before it carries a key, which costs one round trip (`TestHTTPDoesNotStayWithAStrayThatLacksItsKey`).

A tester then showed a third gap. A client that had greeted the new cluster while it was still empty kept that greeting through a quick restore, and so knew of no ancestor.
A node now ends its streams as a restore begins, and whenever its lineage is not the one that it greeted with (`TestAGroupThatMetItsClusterBeforeTheRestoreLearnsOfIt`).

**An unrelated cluster.** At first the client still followed one, since a stray machine looks like a deliberate switch. That is a reason to refuse both, and it now does, with an error that says to restart it.
It moves only to a cluster whose greeting names its own as an ancestor. Two restores of one backup are unrelated by that rule, since either may be the abandoned one.

We weighed two narrower rules. Staying only while the own cluster is heard fails for a client with one connection, whenever that ends. Never going back to a cluster that was left would pin a client to the first stray that it met.

So that a client could follow a wiped `pemba serve`, we made an exception for a cluster that has every address of the old one. It [was not safe](stray-behind-sidecar.md), and is gone.

**What remains.** A client that has just started has no cluster to compare with, and takes the first that answers. It knows of a restore only once it has greeted the restored cluster, up to a second after the restore ends.

**Cost.** To move to any other cluster, or back to the original, applications and proxies must be restarted. Until then they use the old cluster if they can reach it, and otherwise fail.

**Tests.** `TestAGroupNeverGoesToTheClusterThatItsOwnWasRestoredFrom` and `TestAGroupDoesNotFollowAStrayOfAnUnrelatedCluster` fail without the fixes. `TestAStrayOfAnEarlierVersionIsKnownForAnAncestor` fails with only the first.

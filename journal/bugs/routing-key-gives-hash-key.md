# A routing key reveals the cluster's hash key for life

State: the crowding and the collisions are fixed for new clusters. An older cluster now refuses a routing key by default. Piling ids on one node has no fix, and nor has a secret that was given out, for which `TestTheHashKeyOfAnOlderClusterDoesNotGiveWholeIDs` is expected to fail.

**Found by** a reading of the documents. [The design](../client-routing.md#knowing-every-owner) had accepted it.

**How it shows.** Whoever has had a routing key can work out any object's whole ID, even once the key is withdrawn. If they can also choose the ids that get written, they can pile those on one node, crowd a part of its tables, or with about 2^64 hashes make two ids of their own one object.

**Cause.** A slot is the top 12 bits of the ID, and no lesser secret than the hash key gives those bits of SipHash.

**Fix.** A new cluster takes the slot from a second hash, under a key of its own, and gives out only that. The other 116 bits stay secret.
Both are the same function, so a router uses the slot key just as it did the hash key. The fifth version's proxy and Go client therefore route without a change.

The key is in the log's first record, which is written before a format is agreed. The founder leaves it out if it knows of an older voter. Any other old process must fail, since one that overlooked the key would give objects the wrong IDs.
So the record, the checkpoint and the store each take a form that the fifth version cannot read. That version was started as a node and as a voter of a new cluster, each with its disk and with an empty one. Three stopped, and the empty node refused every check.

**Cost.** In a new cluster an ID takes 104 to 123 ns in place of 60 (three runs each of `BenchmarkOf`, for a name of 45 bytes). A check needs at least two, and so does each imported row. The effect on whole checks and imports was not measured.
A cluster can no longer be founded by a mix of versions.

**Older clusters.** A cluster with no slot key refuses a key that has only `route`, and names the access `hash-key`, by which an administrator accepts the risk. The choice is on the key and not in the config file, since it is about whom one trusts.
The router goes on without a routing key, which puts a round into about a quarter of checks.

## Why no fix is possible

This is only about piling ids on one node, and about clusters that exist.

To route is to know an id's slot before sending it. A proxy that routes and a program that looks for ids of one slot compute the same function, on their own machines, so the node cannot allow one and not the other.
Even with no routing key, the answer to a check names its resource's slot.

A secret that has been sent cannot be taken back. It stops mattering only when the IDs change, which rewrites and moves every row. A [restore into a new cluster](../../docs/backup.md) does that.

**Tests.** `TestARoutingKeyDoesNotGiveWholeIDs` fails without the fix. So does `TestAnOlderClusterGivesItsHashKeyOnlyToAKeyThatNamesIt`, which replaced an expected failure.

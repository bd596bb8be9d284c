# A routing key reveals the cluster's hash key for life

State: open. For new clusters, the crowding and the collisions have a possible fix, which is not built. Piling ids on one node has none, and nor has a key that has been given out.

**Found by** a reading of the documents. [The design](../client-routing.md#knowing-every-owner) had accepted it.

**How it shows.** Whoever has had a routing key can work out any object's whole ID, even once the key is withdrawn. If they can also choose the ids that get written, they can pile those on one node, crowd a part of its tables, or with about 2^64 hashes make two ids of their own one object.

**Cause.** A slot is the top 12 bits of the ID, and no lesser secret than the hash key gives those bits of SipHash.

**Tried.** A prototype took the slot from a second hash, under a key of its own, so that the other 116 bits stay secret. That ends the crowding and the collisions.
An ID then took 114 to 117 ns in place of 59 to 60 (three runs each, for a name of 45 bytes), and a check needs at least two.
Nothing forces one key to make both parts, so that is a real fix for new clusters. Only the hash was written and timed. It was taken no further, for these reasons:

- It changes every ID, so it helps only a cluster that is founded with it, or restored into. Every cluster that has given out its key is as before.
- The first record of the log would need a new form. That is written before the cluster's format is agreed, and a node of an earlier release could not read it.
- It leaves the easiest abuse, which is filling one node.

Refusing every routing key would close the rest for clusters that have not yet used one. An administrator gets the same by giving no key `route`, which neither `read-only` nor `read-write` includes. It puts a round into about a quarter of checks.

## Why no fix is possible

This is only about piling ids on one node, and about clusters that exist.

To route is to know an id's slot before sending it. A proxy that routes and a program that looks for ids of one slot compute the same function, on their own machines, so the node cannot allow one and not the other.
Even with no routing key, the answer to a check names its resource's slot.

A secret that has been sent cannot be taken back. It stops mattering only when the IDs change, which rewrites and moves every row. A [restore into a new cluster](../../docs/backup.md) does that.

**Test.** `TestARoutingKeyDoesNotGiveWholeIDs` is expected to fail.

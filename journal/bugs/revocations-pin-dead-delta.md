# A trickle of revocations kept a full node from freeing its delta

State: fixed.

**Found by** an independent tester (a model), working on the node's storage.

**How it showed.** On a disk of 160 MB, additions were refused at 140,000 rows for as long as another client revoked five rows a second. 62 MB of the delta had been merged, and stayed. Without the revocations the disk took 234,000 rows.

**Cause.** The delta's last file was closed only at 64 MiB, or when all its rows had been merged, and some shard always had a new one. Only a closed file is removed.

**Fix.** While the disk is short of space, the last file is closed at 4 MiB.

**Tried.** The first form looked at the disk to decide that. At a start, the look came before the log was replayed, and then admitted too much: `TestAFloodOfDeletionsLeavesRoomForARevocationAndItsSpaceComesBack` filled its disk. It now goes by the last look.

**Cost.** More, smaller files while the disk is short.

**Test.** `TestACrampedStoreFreesItsDeltaThoughRevocationsGoOn` fails without the fix. The tester's script passes.

# A node at a dead node's address was counted as both

State: fixed. X52.

**Found by** an independent tester (a model), working on the identity of processes.

**How it showed.** A new node of one region listened at the address of a dead node of another. An import was acknowledged although only one region of three had it.

**Cause.** The receiver of an order took its first target to be itself, and signed the receipt with that name. A load's survey filed each reply under the name that it had dialled.

**Fix.** A node refuses an order for another name, and names itself in its inventory. Joining at a dead member's address stays legal, since addresses are reused. [Every greeting between nodes](old-node-in-new-cluster.md) now names the node too, so such an order is not even delivered.

**Cost.** None.

**Test.** `TestANodeAtAnothersAddressIsNotCountedAsBoth` fails without the fix.

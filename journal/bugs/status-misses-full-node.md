# Status found nothing wrong with a node whose disk had no byte free

State: fixed.

**Found by** an independent tester (a model), on real processes, after [full disks were made to wait](full-disk-ends-process.md).

**How it showed.** The node refused every write, and `pemba status` exited with 0. With 32 MiB free it named the node.

**Cause.** No free bytes also stood for a disk that cannot be measured.

**Fix.** Status goes by the disk's size too, which nodes already report. It and the alert no longer say that a node stops when it has no room.

**Cost.** None.

**Test.** `TestStatusSaysThatANodesDiskIsFull` fails without the fix. The script passes.

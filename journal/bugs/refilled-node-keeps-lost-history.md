# A node that was refilling kept lost writes, and dropped later revocations

State: fixed.

Found by an independent tester (a model), working on the core under faults.

**How it showed.** A node was copying its slots when its region lost the other two voters. Those voters then lost their disks, and the operator accepted the loss. The node started without complaint. It allowed a user whose grant had been lost, and one who was revoked afterwards, even with the revocation's token. The other nodes copied that from it.

**Cause.** A copy is installed at the sender's revision, which can be far past the receiver's. A start compares only the applied revision with the log, so it saw nothing lost. The new history used those revisions again, and a row that is not newer than its base is never read. The timeline's schemas, placements and names of imports were stored ahead in the same way.

**Fix.** A node keeps nothing from a copy until it has itself durably applied the revision that the copy reflects, under the epochs with which the copy began. It waits up to a minute for that, and otherwise drops the batch. So the one comparison at a start covers the whole disk.

The other choice was to have a start refuse any file that is ahead of the disk. That would throw away sound copies after every crash, and would need a check for each kind of thing that is copied. A file that version 7 left ahead of its disk is still not noticed, if a loss is accepted before the node has caught up.

**Cost.** Each batch of a copy may need one more sync, and waits for the node's lag. A second tester found that a small copy took 20 s in place of 0.9 with the log 2 s behind, and no longer under heavy writes. A node that is cut off from the log cannot finish a copy. In the tester's case no node then has the data, and the operator restores a backup, as when every node has lost writes.

**Test.** `TestACopyBringsNoWriteThatTheLogHasSinceLost` fails without it. No test reaches the check of the epochs, since a running node does not follow the log past an accepted loss. The tester's script waits for the copy to end while the node is cut off, which it now never does, so its adapted form waits 20 s instead.

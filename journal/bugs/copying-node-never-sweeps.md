# A node with no room for its new slots never swept, and so never got the room

State: fixed.

**Found by** an independent tester (a model), working on the node's storage.

**How it showed.** `pemba leave` gave a node 41 MB to copy, where it had 16 MiB free and 85 MB of expired history. The leave hung and the node refused additions, also after a restart.

**Cause.** A node swept its history only when it had all of its slots.

**Fix.** It also sweeps when a copy has failed, which leaves no slot half copied.

**Not changed.** A node that cannot fetch an import that it missed still does not sweep, since we have not shown that the import can be placed in a history that was cut meanwhile. No test has had that fill a disk.

A second tester (a model) saw such a node finish only five minutes after a restart, perhaps because a slot that did fit cancelled the first sweep. Its control did not pass, so that is only a lead.

**Cost.** The next try of the copy waits for the sweep.

**Test.** `TestANodeWithNoRoomForItsNewSlotsStillSweeps` fails without the fix. The tester's script passes.

# A node with no room for its new slots never swept, and so never got the room

State: fixed.

**Found by** an independent tester (a model), working on the node's storage.

**How it showed.** `pemba leave` gave a node 41 MB to copy, where it had 16 MiB free and 85 MB of expired history. The leave hung and the node refused additions, also after a restart.

**Cause.** A node swept its history only when it had all of its slots.

**Fix.** It also sweeps when a copy has failed, which leaves no slot half copied.

**A missed import.** A node that could not fetch one did not sweep either, since we had not shown that safe. The fear was that two nodes which lack each other's imports would both sweep, and then neither could give its own.
But a slot is not merged past the first import that it lacks, so it can give any later one without its history. The node whose first is the latest can therefore be mended, and the others can copy its slots whole. Only a node that serves a slot tells a peer to give its own up.
So it now sweeps. `TestANodeThatCannotFetchAMissedImportStillSweeps` and `TestNodesThatHaveSweptPastEachOthersImportsStillMendEachOther` fail without that. It still [cannot merge those slots](replay-after-missed-import.md).

A second tester (a model) saw such a node finish only five minutes after a restart, perhaps because a slot that did fit cancelled the first sweep. Its control did not pass, so that is only a lead.

**Cost.** The next try of the copy waits for the sweep.

**Test.** `TestANodeWithNoRoomForItsNewSlotsStillSweeps` fails without the fix. The tester's script passes.

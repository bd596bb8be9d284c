# A refilled node forgot the names of past imports

State: fixed.

**Found by** an independent tester (a model), working on imports.

**How it showed.** A node started with an empty disk, and reached no other for longer than the `history`. `pemba import --id NAME` then committed a second time through it, and undid a revocation.

**Cause.** The names come with the timeline, and the node took that for whole once it had the *times* of all the snapshots that it keeps. Its own sweeps made that true.

**Fix.** A disk that starts from a checkpoint records that it lacks the names, and only a whole copy that began after that clears the record. Until then the node refuses to commit a load, offers its timeline to nobody, and copies no slot.
So the names are in every region whose copy is counted, and a node cannot leave with the last of them. The node asks every other member, where it asked one in each cell.

**What is left.** A disk on which de224f49 had already swept past the hole looks whole. One whose hole is still there is recognized at the upgrade.

**Cost.** A start reads the timeline's keys before the node serves, where it did so just after.

**Tests.** `TestARefilledNodeNeverTakesACommittedLoadForANewOne` and `TestLoadsAreUnknownFromAResetUntilAWholeTimelineHasCome` fail without the fix.

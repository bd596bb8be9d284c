# A refilled node forgot the names of past imports

State: fixed, but for a name that every node had lost, for which `TestALoadIsNotCommittedAgainThoughAnEarlierVersionLostItsNameEverywhere` is expected to fail.

**Found by** an independent tester (a model), working on imports.

**How it showed.** A node started with an empty disk, and reached no other for longer than the `history`. `pemba import --id NAME` then committed a second time through it, and undid a revocation.

**Cause.** The names come with the timeline, and the node took that for whole once it had the *times* of all the snapshots that it keeps. Its own sweeps made that true.

**Fix.** A disk that starts from a checkpoint records that it lacks the names, and only a whole copy that began after that clears the record. Until then the node refuses to commit a load, offers its timeline to nobody, and copies no slot.
So the names are in every region whose copy is counted, and a node cannot leave with the last of them. The node asks every other member, where it asked one in each cell.

**A hole that de224f49 left.** A disk on which that version had already swept past the hole looked whole, and so did every timeline copied from it. One whose hole was still there is recognized at the upgrade.
So in a cluster that was founded before version 6, which its lack of a slot key shows, a store now counts its names as complete only once it has merged those of every other member, or of one that has done so. It records that on disk until its next reset.
From format 6, a node merges by itself within seconds, and before it commits a load. While a member that it needs is silent, it refuses the load and names that member, and a backup through it says that it lacks names.

| Considered | Why not |
|---|---|
| Copy every other node's timeline, which version 6 can already send | That has the time of every kept revision, and each node would fetch it from each |
| Ask the other nodes at each commit | Every import would then depend on every node, for good |
| Leave out members that are taken for dead | One of them may have the only copy of a name |

**What is left.** A name that every node had lost before this version is gone, and nothing shows that.

**Cost.** A start reads the timeline's keys before the node serves, where it did so just after.

**Tests.** `TestARefilledNodeNeverTakesACommittedLoadForANewOne` and `TestLoadsAreUnknownFromAResetUntilAWholeTimelineHasCome` fail without the fix. So does `TestAHoleThatAnEarlierVersionLeftInTheNamesIsFilledFromTheOtherNodes`.

## A silent member

A node threw away the names that it had been given if any other member was silent. So the only node with a name could leave meanwhile, and take it along. The node now keeps them, and still refuses loads until it has heard from all. `TestNamesAreTakenFromTheNodesThatAnswerWhileAnotherIsSilent` fails without that.

If the silent member itself has the only copy, and is removed, the name is lost everywhere. Nothing shows whether it had one, and to refuse both would end named imports for good after the loss of any node.

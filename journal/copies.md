# One rule for copies of what the log lacks

**Problem.** Only nodes have the rows of a large import, and those that the log has trimmed. The import, the trim and `leave --region` each counted a majority of the regions *with nodes*, in their own code, and the leave ignored the revision.
Testers lost data by [each](bugs/one-cell-loses-import.md) [of](bugs/nodeless-regions-lose-writes.md) [the three](bugs/leave-region-loses-import.md).

**Decision.** `placement.Copies` says how many regions are needed: a majority of those with nodes, and more than any minority of all. A node learns the voters' regions from the probes that it already sends, so no format changes. If it has heard none for 30 s it commits, trims and removes nothing.

| Option | Why not |
|---|---|
| Refuse such a layout in the config file | Stored clusters must open, and a cluster that is started by flags passes through that layout |
| A strict majority of all the regions | While a voter is replaced by one in a fourth region, imports would need all three regions with nodes. A lone voter must be replaced in another region, after which its cluster could never import |
| Count only voters that vote now | A demoted voter's region can still be one of those that are lost, or left |

**The leave.** Waiting until the others reach the head leaves a race with the next import. Marking the region as leaving first would close it, but a leave that then stalled would have half happened.
So the proposal is made as of the revision that the others have saved, with a claim that only an import falsifies. The log already had that test. It now also rejects such a placement after a later trim.

**A slot's move** needed no change. It keeps the region's copy: the heir must be durable at the placement's revision, a source keeps a slot until an owner vouches for it, and a leaving node counts only with its heirs.

**Found on the way.** A node that crashes as an import commits may hold a counted share that it has not applied. If a third region was stuck just before the import, the log could be trimmed to there, and the node would then have given up its disk.
The log is therefore not trimmed at all while too few regions have saved an import that is a look or more old (`TestTheLogIsNotTrimmedWhileTooFewRegionsHaveSavedAnImport`).

**Status** first failed for the layout alone. But while the log is whole and no large import exists, no row is at risk, and a status that always fails hides every other fault.
So the layout is only noted until the log has been trimmed, an import exists, the log outgrows a tenth of a voter's space, or a process cannot tell, as with a disk that de224f49 began.

**What is left.** Adding voters raises the number that is needed, and is not refused. Status then fails until enough regions have every slot.

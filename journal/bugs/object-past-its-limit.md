# Writes past an object's limit are accepted, and its checks then fail

State: fixed for writes and imports. Open for a new arrow, and for extreme races. X36.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** After 256 MiB of one object's subgroups, parents and groups have been merged, every check that reads the object gets `UNAVAILABLE`, until some are deleted and merged.

**Cause.** A list is built and read whole. The node that proposes a write does not know how large the object is, and imports pass no such node.

**Fix.** Writes and imports are refused at 256 MiB, and a list is now kept up to 384 MiB, so nothing that could be checked before is refused or lost.

- An owner knows an object's size without reading it, from the index of each segment and the delta's edits (`store/size.go`). Deleted rows count until they are merged, so a measure near the limit asks for that merge.
- The node that proposes a write asks the owners at random, once in about 64 KiB that it adds, and always about an object that it last found full (`replica/size.go`). So each run of each node may pass the limit by about 64 KiB.
- A write that adds 256 KiB to one object conflicts with others like it, [unless it has room for 64 more](large-writes-starve-one-object.md), so large writes in flight cannot pass the limit together.
- The nodes that verify an import add up its rows for each object. A restore is not held to the limit.
- Direct subjects have a share of a list to themselves, 96 MiB, past which they are probed. They used to be able to crowd out the groups.

**Imports at once.** An import heeded its rivals only if 16 like it would fill the object. So over 24 of them could use up the margin together, and so could ten beside one that filled the object, which a test showed.
Now a load follows every object to which it adds 256 KiB. A stream that adds so much claims `change.Grows`: the leader rejects it after an import that may have filled an object, or after twelve others with that claim, and it is measured again.
To have every such stream conflict with all other imports would need nothing of the leader, but eight streams at a time, which the manual advises, would then use up their attempts. The cost is one more validation for the thirteenth.
`TestSmallImportsHeedOneThatHasFilledTheirObject` and `TestOnlySoManyImportsThatGrowObjectsCommitUnseenByEachOther` fail without this.

**Considered.** Reading a long list in pieces would not bound memory, because a pass holds all that it has fetched. Asking the owners for every write would add a call to most writes.

`TestAMeasuredWriteTurnsFromAnOwnerThatIsSilent` bounds what the measuring costs beside a lost node.

**What remains.** A schema can add an arrow over a relation in which one object has more than 384 MiB. To refuse it, every schema that adds an arrow would have to read the whole relation, and hold writes to it meanwhile. The margin of 128 MiB can also be used up by over 500 writes or imports of nearly 256 KiB in flight to one object, or by 128 MiB of writes to it between the verification of a large import of it and the commit. Of 3,000 such writes that were sent at once to one real node, 171 were saved, which took the object about 23 MiB past its limit, and its checks went on. Many nodes at once, and the second race, were not tried. Nothing is refused for writes until the cluster's format is 3.

**Tried, for the arrow.** "write: measure the objects under a new arrow", which the next commit reverts, read each relation that a schema begins to walk. On a real node it refused an arrow over an object of 404 MiB.
But an ordinary arrow over a million relationships then took 1.2 s, against under 0.1 s. At that rate it would take 20 minutes for each billion, which passes any client's deadline. So it would keep every large data set from adding an arrow, to guard against one object whose checks fail safely. Writes during the read would also escape it.

**Tried, for the race.** In a simulation with a small limit and 200 ms to the leader, 1,000 writes in flight took an object from 92% of its limit to 183%. "replica: have every measured write to a nearly full object heed the others", which the next commit reverts, stopped that at the limit.
But the writes then conflicted for 34 s, and the same load from 67% still reached 159% in about 1 s. Only a leader that knew each object's size could close the race. `TestSmallWritesInFlightLeaveAnObjectWithinWhatChecksCanRead` is expected to fail.

**Cost.** A write that is measured waits for an owner, and fails if none answers. Large writes to one object go one at a time. A stream's verification reads its share once more. A merge may hold a list half as large again as before. A TOUCH of rows that exist is refused like an addition, once the object is full.

**Tests.** `TestWritesStopAtAnObjectsLimitAndGoOnAfterDeletions`, `TestAnImportThatWouldTakeAnObjectPastItsLimitIsRefused` and `TestDirectSubjectsNeverMakeAListTooLong` fail without the fix. `TestAnObjectCanBeReadAfterAnArrowIsAddedOverItsRelation` shows what remains, and is marked as expected to fail. The script passes.

# An undo of one write of a transfer leaves two holders

State: open, and no fix is possible. It is what is left of [an earlier bug](undo-misses-lost-replacement.md).

**Found by** an independent tester (a model), working on the operator's tools.

**How it shows.** One write removes Ana's role, and another gives it to Bob. An undo of the first alone leaves both with it, and skips nothing.

**Test.** `TestAnUndoOfHalfATransferLeavesOneEditor` is expected to fail.

## Why no fix is possible

In the other history Ana is removed by mistake, and Bob is made an editor for an unrelated reason. The writes, their keys and their times are the same, and a schema cannot say that a relation has one holder.
There the undo must bring Ana back beside Bob, which is its plainest use. In the transfer it must not.

| Design | How it fails |
|---|---|
| Any later grant on the same list contests the row | Built. The test above passed, and `TestUndoingADeletionUndoesNothingThatCameAfterIt` and `TestUndoFollowsItsRule` failed. On a cluster in use little of a large deletion could come back, even with `--allow-skips` |
| Only if the row was the only one of its list that the selection removed | Built. The test above passed, and `TestUndoFollowsItsRule` failed. It skips Ana in the second history, and misses a move of Ana to another team, or a grant that came first |
| Take writes with the same key and metadata, close in time, for one | An application's key makes all its writes, and metadata is often only the person. So it has both mistakes too |

The undo reverses no later decision here: Bob keeps his role. A transfer in one write is undone whole, as is one whose writes are all selected, and a relation that an arrow follows is taken to have one value.

# An undo of one write of a transfer leaves two holders

State: open. It is what is left of [an earlier bug](undo-misses-lost-replacement.md).

**Found by** an independent tester (a model), working on the operator's tools.

**How it shows.** One write removes Ana's role, and another gives it to Bob. An undo of the first alone leaves both with it, and skips nothing.

**Cause.** The log is the same as if Ana had been removed by mistake, and Bob added for another reason.

**Ruled out.** Letting any later grant on the same list contest a row would leave little of a large deletion to undo on a cluster in use. It was not built.

**Test.** `TestAnUndoOfHalfATransferLeavesOneEditor` is expected to fail.

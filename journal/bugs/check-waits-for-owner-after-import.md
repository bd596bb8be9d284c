# Just after an import, a plain check waits for an owner that trails the log

State: open. No answer is wrong, and nothing is lost.

**Found by** seed 7230 of `TestSeeds`, in its variant whose owners trail the log by 250 ms. It failed 1 of 5 runs on a2c26f8, and 9 of 12 traced runs on 7f1eede.

**How it showed.** A plain check missed its own deadline of 200 ms, 5 s after the leader was killed, when no plain check may fail. Each time it was sent about 0.2 s after an import committed, to a node whose only peer trailed.

**Cause.** An owner that is behind answers at its own revision, and the asker applies the later edits. It has no such edits for an import, so it waits until the owner has that. This was inferred from the timing, and the test shows the same wait with no election.

**Tried.** Nothing, for lack of time. A plain check could be answered at the snapshot before the import, as a busy node's already is. The simulation was left as it is.

**Test.** `TestAPlainCheckAfterAnImportDoesNotWaitForAnOwnerThatTrails` is marked as expected to fail.

# Just after an import, a plain check waited for an owner that trails the log

State: fixed. de224f49 has it. No answer was wrong.

**Found by** seed 7230 of `TestSeeds`, in its variant whose owners trail the log by 250 ms. It failed 1 of 5 runs on a2c26f8, and 9 of 12 traced runs on 7f1eede.

**How it showed.** A plain check missed its own deadline of 200 ms, 5 s after the leader was killed, when no plain check may fail. Each time it was sent about 0.2 s after an import committed, to a node whose only peer trailed.

**Cause.** An owner that is behind answers at its own revision, and the asker applies the later edits. It has no such edits for an import, so it waits until the owner has that. This was inferred from the timing, and the test shows the same wait with no election.

**Fix.** A node that applies an import asks the others of its cell to say when they have too. Until then, and for at most 2 s, it answers at the snapshot before the import wherever the token allows and that is still fresh, as a busy node already did while its skeleton read one.
At first the full handler, which serves HTTP and traces, did so only for a check with no token. It now passes on the token's revision, as the inline path does.

**Cost.** In a cell of several nodes, a check without a token may miss an import for that long, within the 5 s that it is allowed anyway. Each import costs each node one call to each of its cell. Peers of an earlier release are not waited for. A check that must see the import still waits for an owner that has it.

**Test.** `TestAPlainCheckAfterAnImportDoesNotWaitForAnOwnerThatTrails` fails without either part of the fix. It also holds later, joined and exact tokens to the import.

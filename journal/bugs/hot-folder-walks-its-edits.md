# A few thousand new shares of a much-checked folder failed half of a node's checks

State: fixed.

**Found by** an independent tester (a model), working at the limits. It is a second trigger of [hot-list-copied-for-each-check](hot-list-copied-for-each-check.md), in the skeleton, and version 7 has it too.

**How it showed.** A folder that was checked 50,000 times a second got 1,000 shares a second, or 5,000 at once. On two threads, 46% of all checks failed, unrelated ones too, and the median took 77 ms. No answer was wrong.

**Cause.** An object's edits are a linked chain until they are folded, 4 to 5 s later. A check of a long record searched the record, and walked the whole chain, on the thread that reads the port.

**Fix.** Readers share a sorted index of a long chain, and walk only the edits that are newer. It is made once they have walked sixteen times the chain's length, which is about what sorting costs, so an object that is seldom checked gets none, and two objects that share a slot cost at most twice what they did.
The index belongs to one table of slabs, under which no two edits have the same place, so it needs no invalidation. The narrowing of a batch, that of a search, the test for bans and the test of a trail all use it.

| Other option | Why not |
|---|---|
| Fold early | It gives up recent snapshots, which checks are using, and [failed before](../upkeep.md#what-failed) |
| The writer keeps chains sorted | Every write would pay, though few objects are both busy and much checked |
| An index for each evaluator, like the memo | Searches have no evaluator, and each thread would sort the chain again |

**Result.** In the tester's program no check fails, in either form, and the median is under 1 ms.

**Cost.** An index takes 24 bytes for each edit of 44 or more, which no budget counts. It goes when the table is replaced.

**Tests.** `TestReadersOfABusyObjectWalkFewOfItsEdits` counts the steps, and fails if no index is made. `TestAnIndexedChainGivesWhatAWalkDoes` and `TestChecksOfAFolderWithThousandsOfEditsAreRight` check the answers.

# A node that missed one import replayed the whole log into memory

State: fixed, at a cost that is still open. X98.

**Found by** an independent tester (a model), working on memory.

**How it showed.** With `--memory 64MiB`, a node that had been down during an import reached 1,062 MiB as it caught up.

**Cause.** Slots that lack an import cannot be merged, so their rows did not count as debt. They were mended only once the node had caught up.

**Fix.** Their rows count towards the point at which a node stops following the log, though not towards the limit that it asks of writers. Once they fill the budget, the node mends them without waiting to be fresh, and takes its peers from the log's current placement.

**Cost.** A node that cannot get an import from anyone falls behind the log once its delta is three times its budget, and then refuses checks until it can. `TestANodeThatCannotFetchAMissedImportKeepsUpWithTheLog` is expected to fail. To merge those slots would lose the deletions that the import's rows must yield to, and to drop them could lose the last copy of another import.

**Test.** `TestANodeThatMissedAnImportReplaysTheLogWithinItsBudget` fails without the fix.

The script passes.

## An attempt to end that cost

The commit "replica: give up slots that lack an import once they crowd the delta" drops such slots when no peer can mend them, to copy them whole later. The node then holds none of their writes, and followed all 70,000 rows of the test above.

It loses acknowledged imports. Where two nodes had each missed the other's import and could not reach each other, both gave up, and neither could read the slots once they met again. A node that is cut off cannot learn whether its copy is the last. So the next commit reverts it, and `TestCrowdedNodesKeepTheImportsThatOthersLack` keeps it out.

Two other designs were not built. To drop the slots only once the log has been trimmed past them is what happens already, since a node that follows the log and finds it trimmed starts over. To keep their writes only in the delta's files would put the stop off, but each row still takes memory, and whole slots of the same shard would lose their lists.

## Whether the stop is for good

It ends when a node that has the import can be reached. In the simulation the stopped node served all its slots again within 4 s of that, in each of nine cases. They combined a quarter of an hour with the log trimmed past it, a new epoch, a second missed import, its own restart, and the holder's replacement by a node that it had never heard of.
It learns of a trim only once it follows again, so it keeps its slots until then.

## A seed that shows the wait

Seed 1400254 of `TestSeeds`, which is outside the default range, fails because a node in a region with no fault refuses a listing. A power cut took a slot's owners in three regions just before an import committed. Its owners in the other two answered that they did not hold the slot.
They had been down or cut off three seconds earlier, so we infer that they had missed the import. No live node could then answer. The simulation's judge does not allow for that, and has not been changed.

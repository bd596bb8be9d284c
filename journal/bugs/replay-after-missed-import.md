# A node that missed one import replayed the whole log into memory

State: fixed. X98.

**Found by** an independent tester (a model), working on memory.

**How it showed.** With `--memory 64MiB`, a node that had been down during an import reached 1,062 MiB as it caught up.

**Cause.** Slots that lack an import cannot be merged, so their rows did not count as debt. They were mended only once the node had caught up.

**Fix.** Their rows count towards the point at which a node stops following the log, though not towards the limit that it asks of writers. Once they fill the budget, the node mends them without waiting to be fresh, and takes its peers from the log's current placement.

**Cost.** A node that cannot get an import from anyone falls behind the log once its delta is three times its budget, and then refuses checks until it can. `TestANodeThatCannotFetchAMissedImportKeepsUpWithTheLog` is expected to fail. To merge those slots would lose the deletions that the import's rows must yield to, and to drop them could lose the last copy of another import.

**Test.** `TestANodeThatMissedAnImportReplaysTheLogWithinItsBudget` fails without the fix.

The script passes.

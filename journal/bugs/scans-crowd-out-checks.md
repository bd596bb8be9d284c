# Reads by id prefix, and many watchers, crowded out checks

State: partly fixed. X29.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** Beside 200 readers by id prefix 92% of checks timed out, and the reads were refused for memory without the documented wait. 200 resuming or filtering watchers took checks to 700 ms.

**Cause.** Reads were paced by the pages that they returned, not the rows that they examined. Watchers were not paced.

**Fix.** Scans that pass over many rows take turns on half of the cores. Watchers decode large batches in the turns of long reads. Reads that wait for memory leave some for others to begin with, but a call that finds no room even to begin is still refused at once.

**Cost.** Many sparse scans at once, deletions by such a filter among them, are slower.

**Test.** `TestOnlyAScanThatPassesOverManyRowsWaitsForATurn` fails without the fix. `TestAReadThatFindsNoRoomWaitsForIt` is marked as expected to fail. No test shows the watchers' turns, and the two loads were not run again, so the gain for checks is not measured.

# Reads by id prefix, and many watchers, crowded out checks

State: fixed. X29.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** Beside 200 readers by id prefix 92% of checks timed out, and the reads were refused for memory without the documented wait. 200 resuming or filtering watchers took checks to 700 ms.

**Cause.** Reads were paced by the pages that they returned, not the rows that they examined. Watchers were not paced. A call took its first memory on its connection's goroutine, which cannot wait.

**Fix.** Scans that pass over many rows take turns on half of the cores. Watchers decode large batches in the turns of long reads. Reads that wait for memory leave some for others to begin with. A call that finds no room even to begin waits in a lobby, which is an eighth of the budget beside it. With 600 readers by id prefix for 12 s, 6,995 reads were refused at once before that, and none after. About as many were served, and the process was no larger.

A call that waits holds memory too, so a flood past the lobby is still refused at once. So are checks, which are better sent to another node.

**Cost.** Many sparse scans at once, deletions by such a filter among them, are slower. A write or read that would have been refused at once may take 2 s to be.

**Test.** `TestOnlyAScanThatPassesOverManyRowsWaitsForATurn`, `TestAReadThatFindsNoRoomWaitsForIt` and `TestCallsThatWaitToBeginAreServedOnceThereIsRoom` fail without the fix. `TestTheLobbyIsBoundedAndSharedAndEmpties` covers its bound. No test shows the watchers' turns, and the two loads were not run again, so the gain for checks is not measured.

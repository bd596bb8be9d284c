# Many small deletions at once took a node past its memory limit

State: fixed. It was a second trigger of [deletion-memory](deletion-memory.md).

**Found by** an independent tester (a model).

**How it showed.** 250 deletions at once, each of 130 rows with contexts of 24 KB, took a node from 205 MiB past its limit of 512 in under a second.

**Cause.** Each read a page of up to 4 MiB that nothing charged for. Changes, preconditions and the checks of a new schema read by the same function.

**Fix.** That function's pages end at 512 KiB, and each is paid for once it has been read. If there is no room, the page is dropped, and read again after the wait. By reading, a precondition's witness and the updates that a later attempt replays also kept their contexts, and now do not.

| Try | What became of it |
|---|---|
| Pay beforehand for the most that a page can take | The script passed. But another tester sent 300 plain deletions of 2,000 rows, and up to 184 were refused where none had been (`deletions-crowd-each-other-out`) |
| Pay beforehand for a page of rows like the last | Both passed. A third tester gave each deletion 32 short rows and then long ones, which killed the node again (`short-rows-hide-long-pages`) |
| The same, with twice the margin, and end the page at that size | 230 of the 300 plain deletions were refused in one run, probably since they filled their account again |
| **Small pages, and no guess** | All three scripts pass |

**Cost.** A deletion of rows with long contexts makes up to eight times as many scans. In a burst of those, some may be refused as overloaded.

**What is left.** A page is not charged for while it is being read, and a filter that spans many nodes gets one from each. A node of version 7 sends pages of 4 MiB.

**Tests.** `TestAScanPaysForItsPagesByWhatTheyHold` failed on the second try, as an earlier form of it did on the first, and `TestAScanWaitsForRoomWithoutItsPage` on the first. They replace the first try's test, which asked for the worst case to be paid. `TestAScanOfSmallPagesFindsEveryRowOnce` holds the new limit on a cell.

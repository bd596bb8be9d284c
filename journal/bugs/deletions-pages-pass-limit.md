# Many small deletions at once took a node past its memory limit

State: fixed. It was a second trigger of [deletion-memory](deletion-memory.md).

**Found by** an independent tester (a model).

**How it showed.** 250 deletions at once, each of 130 rows with contexts of 24 KB, took a node from 205 MiB past its limit of 512 in under a second.

**Cause.** Each read a page of up to 4 MiB that nothing charged for. Changes, preconditions and the checks of a new schema read by the same function.

**Fix.** That function reads a first page of 32 rows, and pays beforehand for each later page by the rows of the last. If a page is larger than was paid for, and there is no room, it drops the page, waits, and reads it again. By reading, a precondition's witness and the updates that a later attempt replays also kept their contexts, and now do not.
The tester's script then peaked at 239 and 255 MiB, on a crowded machine. Of its 250 deletions, 63 and 11 were refused as overloaded.

**The first fix was worse.** It paid for the most that any page could take, which is 0.9 MiB for the first and 6 MiB for the rest. All 250 deletions succeeded, but another tester sent 300 plain ones of 2,000 rows, and up to 184 were refused where none had been (`deletions-crowd-each-other-out`). Both forms of that script now have none refused.

**Cost.** A deletion of over 32 rows makes one more scan. The 300 plain deletions take 2.5 s, as before.

**What is left.** A page is not charged for while it is being read, if it is the first or far larger than the last. A filter that spans many nodes gets such a page from each. No run has shown that to matter.

**Tests.** `TestAScanPaysForItsPagesByWhatTheyHold` and `TestAScanWaitsForRoomWithoutItsPage` failed on the first fix. They replace that fix's test, which asked for the worst case to be paid.

# Many small deletions at once took a node past its memory limit

State: fixed. It was a second trigger of [deletion-memory](deletion-memory.md).

**Found by** an independent tester (a model).

**How it showed.** 250 deletions at once, each of 130 rows with contexts of 24 KB, took a node from 205 MiB past its limit of 512 in under a second.

**Cause.** Each read a page of up to 4 MiB that nothing charged for. Changes, preconditions and the checks of a new schema read by the same function.

**Fix.** That function pays for the most that a page can take before it reads it, and gives back what the page did not need. Its first page has only 32 rows, so a small deletion holds under 1 MiB. Later pages ask for only as many rows like the last as fill 4 MiB. By reading, a precondition's witness and the updates that a later attempt replays also kept their contexts, and now do not.
The tester's script then peaked at 220 and 235 MiB, and all 250 deletions succeeded.

| Considered | Why not |
|---|---|
| Charge by the last page's mean row, as reads do | The first page has none to go by, and long rows may follow short ones |
| Charge 4 MiB for the first page too | On the smallest node, ten small deletions that waited for a peer would fill their key's account |

**Cost.** A deletion of over 32 rows makes one more scan. On the smallest node a key reads about ten large pages at a time, and its other deletions wait. Speed was not measured.

**What is left.** A filter that spans many nodes gets a page from each. If very long rows suddenly follow short ones, that one round can take more than was charged. No run has shown that.

**Test.** `TestAScanPaysForEachPageBeforeItReadsIt` fails without the fix.

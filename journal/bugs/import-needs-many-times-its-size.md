# An import with long ids needed four times its size

State: fixed.

**Found by** an independent tester (a model), working on imports.

**How it showed.** 1.6 million rows with ids such as `tenants/acme-corporation/workspaces/w12/documents/123` take 64 MiB, and were refused with 260 MiB free beside the reserve.

**Cause.** Unsorted rows spell both ids of both copies, while a segment has each anchor once, and compresses ids.

**Fix.** The pieces of a pile, and the frames that a part spills, are compressed with Zstandard. A pile that de224f49 wrote is still read.

| 1.6 million rows, MiB | Unsorted before | Unsorted now | In the end |
|---|---|---|---|
| Long paths | 243 | 25 | 64 |
| Short ids | 35 | 23 | 62 |
| UUIDs, 80 rows for each | 115 | 107 | 116 |

**Cost.** About 8% more of a node's processor time. In three alternate runs with short ids, on four cores of a busy machine, that went from 6.3, 6.7 and 6.5 s to 6.8, 7.2 and 7.1.

**Tests.** `TestRowsWithLongIDsTakeNoMoreThanTwiceTheirFinalSizeUnsorted` fails without the fix. `TestAPileThatWasNotCompressedIsSorted` reads the old form.

# How long records wait for the disk

Every node follows every write. A profile of a node that did nothing else put 38% of its time in applying records to the
store, in batches of about 4 ms of log. Checks do not wait for the disk, so it can afford to gather.

The figures are the CPU of a node that holds a full copy and only follows 5,000 `quillhouse` writes/s, over 10 s, in
alternating runs on a busy shared machine. Compare within a series only. The two losers were small edits and were not committed.

| Variant | First series, ms/s | Second series, ms/s |
|---|---|---|
| Write whatever is queued at once | 383, 391 | 272, 261, 367 |
| Gather for 50 ms | 263, 287 | |
| The same, with the keys sorted | 242, 329 | |
| **Gather for 50 ms or 512 changes** | | 222, 231, 214 |

Sorting was expected to help the memtable's skip list, and made no difference that could be told from noise. Plain gathering
saved the most, but check p99 through the other node was higher in both of its runs (15.9 and 7.7 ms, against 9.1 and
5.3). That may be noise too, but a batch does hold a thread, and it grows with the write rate. With the cap, p99 was level with
the original's in all three pairs. A read that needs the disk, a schema change or an import ends the wait at once.

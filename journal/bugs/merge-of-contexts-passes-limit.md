# An ordinary merge took a node past its memory limit

State: fixed.

Found by an independent tester (a model), working on limits on memory.

**How it showed.** With a limit of 1 GiB, 72,000 grants with contexts of 4 KB killed `pemba serve` in a merge.

**Cause.** Shards were put into one merge until it had 262,144 rows, whatever their bytes, so one merge took all 290 MB of lists. The writer holds the old lists, a builder and an exact copy. The same was true of merges of imports and of numbering, on every thread at once. A merge of one shard of a large file also took a builder for the whole file.

**Fix.** The store has one room for rewriting lists that are in memory: 1/32 of what it could use, and at least 8 MiB. Merges are grouped and divided by those bytes, imports are merged with each other only as far as they fit, and every merge and numbering takes its bytes from the room first. What cannot be divided, such as one long list, runs alone. The builder is sized by the share of the file that is merged.

Dropping the exact copy was not enough, since two copies of all the lists do not fit either. Counting lists that are on disk would have divided the merges of a node whose data is mostly there into needlessly small files.

**Cost.** A node whose lists fill a tight limit merges about two shards at once, where it took half of its threads. With room to spare, or with under four threads, nothing changes. The cost to such a node's rate of merging was not measured.

**Test.** `TestAMergeOfFewRowsHoldsNoMoreListsThanItHasRoomFor` and `TestImportsAreMergedWithEachOtherOnlyAsFarAsTheirListsFit` fail without it. The script peaks at 746 MiB.

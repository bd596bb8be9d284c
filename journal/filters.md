# Filters that cost what they return

## The problem

Rows lie in order of their objects' hashes. So a filter with no id read its whole type, and one with a gap among its fields read its whole object. At 4.6 million relationships, "all bans" took 1.4 s
where SpiceDB took 8 ms. Deletions, preconditions and changes of schema use the same scan.

## What was changed

Each change serves other shapes of filter, so the table below shows each one's gain by itself.

1. **Seek again within an object.** A row that does not match says where the next match can be: at the wanted id in its run, or in the next run.
2. **Note each block's runs.** A run is a relation with one form of subject. A word for each block of resources, in the segment's footer, adds 0.1% to the file and one OR to the writing of a row.
   Learning the words during scans was considered. It needs no change to the file, but a rare read would always come after a merge, and find nothing learned.
3. **Sift each segment before merging.** Whether a row matches depends on its key alone, so each source may drop rows by itself. A search by prefix then reads only ids, without hashing them or parsing their rows.
4. **Index ids in memory**, once reads by prefix have passed over a table twice.

A partial deletion without a cursor also goes on from the node's last round. The last of 40 rounds took over 500 ms, and 87 with the sifting alone.

## The index of prefixes

For 100,000 objects with two relationships each, in one segment. The best of five, in ms, on a busy machine.

| Ids | Merge | One pass over the ids | Building the index | Its bytes an object |
|---|--:|--:|--:|--:|
| `t123-4` | 33 | 4 | 49 | 5.4 |
| UUIDs | 63 | 12 | 105 | 5.5 |
| Paths of 35 bytes | 173 | 19 | 103 | 7.4 |

The index keeps only as much of each id as tells it from its neighbours. In the segment it would add 7 to 12% to the disk, and 60 to 170% to each merge, for every user. That is from the figures above: the stored form was not built.
In memory it costs nothing until somebody reads by prefix. The price is that the first reads are slow, after each restart and, for a sixty-fourth of the data, after each merge.

## The result

`scripts/measure/filters.py`, on three cores of a busy machine, one run each. Times are in ms over HTTP, with a new connection for each call. A precondition or a deletion took about 2 ms more than the read.

| Filter | 5 million, before | 5 million | 50 million |
|---|--:|--:|--:|
| Object | 1.1 | 1.3 | 1.0 |
| Object of 500,000, relation and user | 102 | 1.3 | 1.1 |
| The same with no relation | 98 | 0.9 | 1.3 |
| Subject of a tenth of the documents, and a prefix | 39 | 1.5 | 1.2 |
| Type and relation | 1,070 | 1.2 | 4.1 |
| Relation | 1,326 | 1.9 | 4.5 |
| Type and subject type | 1,012 | 1.9 | 4.5 |
| Type and prefix: first read | 972 | 152 | 1,615 to 1,904 |
| Type and prefix: once indexed | 982 | 3.3 | 5.4 |
| Dropping an unused relation | 908 | 4.2 | 6.0 |

At 50 million the index takes some tens of seconds to build, and reads by prefix took over a second meanwhile. The indexed figure is from a second run, which waited for it.

## What is left

- Dropping one of a relation's forms, such as `user with office` beside `user`, still reads all of that run. Blocks do not record conditions.
- A filter with no id reads its type's part of the delta, which is bounded by the node's memory.
- A table with over 64 runs shares bits between them, and reads some blocks in vain.

# The index of idempotency keys: two page reads, however many keys

## The problem

With keys, a voter at 20,000 writes a second took 1.3 cores in place of 0.44. `keyindex.Find` rose from 11 to 35 µs in 16 minutes, and the voter's memory had not levelled off.
A key counts for 25.4 hours, which at that rate is 1.83 billion keys. Nearly every lookup is for a key that is absent.

The index was a Pebble database. In a profile of its second minute, lookups were 43% of the voter's time, and its block cache 58% of the bytes allocated.
We suspected that Pebble skips its last level's Bloom filter, and its source confirms that: in v2.1.7, `newPointIter` in `file_cache.go` never uses a filter of level 6 unless `IterOptions.UseL6Filters` is set, and `DB.Get` takes no options.
An iterator with that option would have helped for some minutes. A day's filters are 2.3 GB, so each level would then cost a read of a filter, and compactions would still rewrite each 33-byte row dozens of times.

## The roofline

- **No filter fits.** 16 MiB is 0.07 bits a key. So unless the key says when it was made, a new key costs at least one read, from the file cache or the disk.
- On this virtual machine a cached read takes about 2 µs. An uncached read takes 20 to 55 µs of CPU alone, and 5 to 9 in a batch. One voter of five makes 4,000 lookups a second, so one read each is 0.01 cores cached, and 0.02 to 0.2 uncached.
- **Each voter stores every key**, and few reads are paid for by rewriting. With M keys in memory and N on disk, one sorted table costs N/M rewrites of each key, which is 1,800. Two cost √(N/M) in all, which is 42. Three cost about 25, and a third read.
- So whatever is rewritten must be small. The row is 24 bytes. Finding it takes only 8: 36 bits of hash, and 28 for the row's block.

## The options

Only the first and the last were measured. The others lost by arithmetic.

| Option | Why not, or why |
|---|---|
| Pebble, as it was | Above |
| A file for each hour, with a filter | 25 reads for a new key |
| A hash table on disk, changed in place | One read, but a page is written for each key, and a torn page loses old keys |
| Two sorted tables of whole rows | One kind of file, but four times the rewriting (28 MB/s), and 60 GB to cache in place of 17 |
| Keys that carry their time, so that a young key needs no lookup | The only way below one read. It would help only the Go client's own keys, would change the protocol, and would rest on a client's clock |
| **Rows in append-only files, and 8-byte entries in memory and in two tables** | Kept |

Hashes are uniform, so the page of a hash is computed, and a table has no index in memory. The hash is keyed, so no client can crowd a page.
The 128 shards take turns, which spreads the merges evenly: the largest is 130 MB. A file of rows is removed whole, and a merge leaves out the entries that point into it.

## What it costs

`BenchmarkIndex`, one run, on a machine whose other cores were overloaded. A whole day takes 60 GB, and we had 8. So the run has only the keys of 4 of the 128 shards, and 4/128 of the memory.
Each table and each merge is then as large as in the whole index, for 48 hours of the log's time at 20,000 keys a second. The sizes below are multiplied by 32. The times are CPU time, in µs.

| Hours | Adding a key | Bytes written for it | A lookup, cached | Old table uncached: alone; in batches of 8 | Rows and tables, GB |
|---|--:|--:|--:|--:|--:|
| 0 to 0.25 | 0.5 | 45 | 2.2 | 31; 10 | 0.4 and 0.1 |
| 1 to 4 | 0.8 | 120 | 3.8 | 54; 17 | 7 and 2.5 |
| 12 to 24 | 1.6 | 283 | 4.8 | 62; 22 | 42 and 15 |
| 26 to 37 | 1.8 | 349 | 5.0 | 57; 19 | 46 and 18 |
| 37 to 48 | 2.1 | 350 | 5.3 | 68; 23 | 46 and 18 |

With all 128 shards, for 36 million keys, adding took 0.3 to 0.4 µs and a cached lookup 5.8. That is probably nearer the truth for a cached lookup, since four shards share the processor's caches. With both tables uncached it took 110 to 140 alone. A [later run](targets-of-version-7.md#the-whole-index-of-keys) reached 144 million keys.

**So the second day is not as cheap as the first minute, but the cost stops growing when keys begin to expire.** For one voter of five the index takes about 0.02 cores at first, and 0.06 on the second day if the machine caches 18 GB.
If it caches only the recent tables, which are 0.4 GB, that is 0.13 to 0.3 cores here, depending on how many keys arrive together. A lone voter makes five times the lookups, and would need 0.5 cores or more, and 20,000 reads a second of its disk.
Twice the memory would save 30% of the 7 MB/s that are written. `io_submit` might halve the uncached cost. We tried neither.

## In a cluster

All of these ran on four cores of a machine whose load was 40 to 350, with few checks. So the latencies say nothing, and the CPU times are high. No answer was wrong.

| Run | Before | After |
|---|---|---|
| A lone voter at 20,000 writes a second, in its second minute, once each. Only the index differs | 0.87 cores, of which lookups were 43% | 0.59 cores, of which lookups were 10% |
| Five voters together at 10,000 writes a second, against 179c1c54 | 1.29 cores | 0.89 and 0.91 |
| The same, offered 20,000, which four cores could not take | 1.08 cores for 13,000 a second, and 1.22 for 11,100 | 0.87 for 13,900 |

So we have not measured five voters at the peak's rate. Twice the figure for 10,000 is 0.36 cores each, which overstates it, since an entry's fixed costs do not double.

A lone voter then ran for 13 minutes at 20,000 a second. It took 0.47 cores in the first minute, and 0.60 to 0.69 in each from the seventh on, when its memory holds the most keys. We took no profile then.
In that run 7,965 of 15.6 million writes were refused as `UNAVAILABLE`, and checks stalled for up to 0.8 s. Other work shared the cores, and we did not find which process stalled.

Its resident memory was 587 MB after one minute, and 678 to 711 from the eighth on. What a voter holds is bounded, but the keys in memory grow for seven minutes, and Go let the heap double that.
A voter now paces its collector by its budget, as a node does. Before that, it had 718 MB after 80 seconds.

## An index of an earlier release

Converting a day's rows would take the better part of an hour, twice the space, and a way to resume. But the keys expire. So the database is read where it is, beside the new files, and is removed a day later. Until then a lookup costs what it did.
The manifest records the database's own progress. If that has changed, an earlier release has run meanwhile, and the index goes on from there. So a voter can still be taken back before the format is raised.

Pages between voters have the rows that they had, and a position was always opaque. A position of version 1 is refused, and the reader begins again.
Rows now come in order of revision and not of key, so a lookup for each copied row would have taken days. A copy takes only the rows within its gap, and looks up only those whose revisions it may have stored (`heldRanges`).

On real processes, three voters were mixed with 179c1c54 after their memory had forgotten 20 keys. Each release copied the keys from the other, and one voter went back and forward again. No retry was applied twice.
With all three folders removed the retry was refused, which shows that the index had been answering.

## What failed

- The first search of a shard's memory was binary, and took more than the reads: 1.6 µs in ten cache misses. It now walks from where an even spread would put the hash.
- A flush of an empty shard wrote a table that no lookup of a stored key would read. The test of damage noticed.
- A copy stored a second time the rows that were still waiting to be written. The voter's own rows now go first.
- We expected forgetting keys lazily in `sequence` to save time. `BenchmarkKeys` gave 7.5, 7.5 and 7.8 µs before, and 7.6, 7.7 and 7.4 after. It stays because it saves 200 bytes of garbage a write, and the core no longer walks 65,536 buckets at once.

## What is left

- The leader's search of a bucket in memory is a quarter of `BenchmarkKeys` at 8 million keys, so a write on the leader is still above its limit of 3 µs. Memory need only keep a key for a little over the index's minute, and not for six.
- A damaged table costs the whole index, as a damaged file of Pebble did, though it could be rebuilt from the rows.
- A voter with a short gap still reads all of another's pages, and a copy that fails begins again.
- The rest of the profile is flat: system calls 20%, copying 10%, allocation 7%, Pebble's flushes and compactions of the log 4%, and compressing each entry again for each follower 3.5%.

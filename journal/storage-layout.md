# The layout of the store, and the cost of a cold read

## The problem

At 30 billion relationships most lists come from disk, and a node that has just started has none in memory. So reading one
object's relationships should cost one block, and reading all of them should be one pass. The design's first measurement of
Pebble was 12 µs for a cached list. We aimed at 3 µs and under 100 bytes a relationship, and reached only the second.

Figures are from `BenchmarkStore` (a document graph with UUIDs for ids) or from `pemba serve` with 20 million relationships
of `quillhouse`, on a virtual machine that other work was using too. Compare within a table, not between tables.

## Keys

Only the anchor is hashed. Its 16 bytes are paid once for all its rows, since a row stores only what differs from the
previous key. Peers are stored by name: a hash of each would add 32 incompressible bytes a relationship, and reads would
still need the names. A list hashes its peers as it is built, which is 2% of the time of warming.

The type comes before the hash, so that warming and ReadRelationships read one range. The cost is that a slot is one range in
each type rather than one in all. One cursor that seeks past unwanted slots serves scans, exports, drops and garbage
collection alike.

Garbage is found by sweeping, not from an index of changes. An index would double each write, and would miss history
that arrives with a moved slot.

## Blocks

5 million relationships, all cached. The first row was built with cgo, which gives Pebble another allocator; nothing else here was.

| Format | Bytes a relationship | Read a document | Build a table, a relationship |
|---|---|---|---|
| Columnar blocks with value blocks, Pebble's default (`b0032aa`) | 84 | 11.0 µs | 1.4 µs |
| Columnar blocks | 70 | 5.8 µs | 1.0 µs |
| **Row blocks** | 64 | 6.1 µs | 0.6 µs |

The first row was a surprise. Pebble takes keys that share a prefix for versions of one key, and moves all values but the first to
another block. `EnableValueBlocks` is ignored in current formats, and only a span policy turns it off.

6 million, with a cache of 12 MB, so that each read takes one block from the page cache:

| Blocks | Bytes a relationship | Read a document | Scan, an edge |
|---|---|---|---|
| 4 KiB, Snappy | 63 | 15.7 µs | 0.35 µs |
| **8 KiB, Snappy** | 60 | 18.9 µs | 0.31 µs |
| 8 KiB, MinLZ | 60 | 18.5 µs | 0.31 µs |
| 4 KiB, not compressed | 135 | 15.9 µs | 0.31 µs |

I expected decompression to matter, and it does not. We took 8 KiB because it halves the index. At 100 million relationships I
estimate that to be the difference between fitting a 100 MB cache and a second I/O for each read; that was not measured. For the
same reason, reads of lists skip the last level's bloom filters. An absent object then costs a block (16 µs, from 3), but checks
mostly ask about objects that exist.

## Why a read is not 3 µs

In the running server a read that misses Pebble's cache costs about 38 µs of CPU, twice the benchmark's figure. No part of it is
large: decompression is 14%, and the rest is spread over the system call, the block cache's map and reference counts, index
searches, the write buffer's skiplist, and setting up and closing the iterator. Nearly all of these wait for memory. Pooled
iterators would save only the last, and under 20,000 writes a second an iterator is out of date within a millisecond.

With `--memory` at a tenth of the resident size, and the page cache not limited, a check makes 1.9 such reads, and 20,000 checks a
second take 3 cores. That is far from 40% of the in-memory rate. What should close the gap is a flat file of finished lists at one
revision, hashed by anchor, with a set of the anchors changed since. It is a second storage engine with its own ways to be wrong,
and it has not been built.

## Warming

| Change | 20 million, 4 cores |
|---|---|
| First version, straight after a load | over 100 s |
| Step over up to 48 rows before seeking (`26fbceb`), once compacted | 17 s, 30 core-seconds |
| Every processor; adopt lists in prefetched batches (`a49db40`) | 8 s, 24 core-seconds |

Most of a user's rows are not in the user's list. Skipping each run with a seek searched every layer of the tree, for runs of a few rows.

Under 30,000 cold checks a second, warming got 7% of the processor, because it rested after each short turn while 48 disk readers
did not. That is backwards: a list costs a check ten times what it costs warming. A reader now takes a turn as long as its last rest,
and gets 21%. One node is still overloaded at that rate until it is warm, which then takes over 20 s.

So after a start a node reports NOT_SERVING until it has read its own lists, for at most 20 s. A figure for the `cold` scenario
therefore begins when the node says that it serves, and must be read with the time that this took.

## Failures that Pebble hides

Pebble panics on some write errors and retries others for ever. So the file system under it records the first error and skips every
later change, which leaves the disk as a crash would. A test fills the disk at 150 different points.

Flipping bits in each file found two more:

- A damaged manifest is read as one torn by a crash, and the database may open with tables missing. Rows would be absent below the
  applied revision, and an absent ban allows. A seal now records how much of the manifest was synced.
- With a damaged table that the write-ahead log names, `Open` never returned. Ingested tables now bypass that log.

## Details that the manual leaves out

- Repeated reads by an id's prefix make the node sort a type's ids into an index in memory, which lasts until the next merge or restart.
- A busy node stages and commits four imports at a time, and further imports wait.
- Once a disk is so full that other deletions are refused, revocations are rationed to about 20 small ones a second, after a first 8 MiB.
- If the voters are that full, any other request with an `Idempotency-Key` gets `UNAVAILABLE`, since the log has no room to say whether it was saved before.

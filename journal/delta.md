# The delta leaves Pebble

## The problem

In 4706286 each row of a write went into Pebble's skip list, was flushed, and was compacted several times before a merge read it once. At 20,000 writes a second a node spent
97 µs on each by its profile on a shared machine, and 150 µs on four cores of an idle one, where it also pays for waking up. 120,000 checks a second beside those writes failed 6% of the time.

We had taken Pebble for the largest part. It was under a fifth:

| Of 97 µs in `pemba serve` | |
|---|---|
| Pebble's batches, flushes and compactions | 17 |
| The call from the node to the voter in its own process: CBOR, a second goroutine, three contexts | About 25 |
| Growing the stacks of those goroutines | 10, and 15 in another run |
| Decoding the request | 7 |
| The rest: sockets, the voter, following the log, merges | About 38 |

## The design

A row needs a place that is durable, can be read by anchor and in order, and costs little memory, since a merge's cost for each write is inversely proportional to how many writes fit.
Only the last of these was built (5af37d6). The others were rejected by arithmetic.

| Option | Why not |
|---|---|
| Whole rows in memory, names included | 65 to 130 bytes a row. A relationship took 53 in all, so merges would run at least twice as often |
| One index for checks and for rows | Half of all rows are in no list. A group's 100,000 new members would lie in the chain that its checks walk |
| Sorted runs, never compacted | A cycle of merges is ten minutes at 500 million, so a read would consult hundreds |
| A file for each shard | 64 syncs every 2 s, on the disk that a voter may share |
| **Unsorted pieces of one slot in one file, and a fingerprint of 8 bytes for each row** | |

A slot has some thousands of rows at most, unless it is hot, so a read scans its fingerprints and needs no hash table. A read of one anchor that sorts 8,192 rows asks for a merge.
The edits that checks read did not change.

Pebble names the applied revision only after the file is synced, so a write no longer touches the disk at all until then. A merge begins with such a sync, and so never cuts a piece in two.

Reading the delta back in order of arrival broke one assumption, which the model test caught in 2 of 24 seeds: that a run's wildcard comes first.

## The rest of a write

A single node now proposes straight to its voter, and a handler's stack is grown while it is empty (01b7695). Small writes without conditions are read in place, as checks are (309b0f8).
They still take a goroutine and two contexts each, about 8 µs. Committing them by callback would be a second way to write, for `pemba serve` alone, so it was not built.

Four cores of an otherwise idle 32-core virtual machine, `quillhouse` at 20 million, single runs of 30 to 45 s with `scripts/measure/one-node.sh`:

| | 4706286 | 309b0f8 |
|---|---|---|
| 20,000 writes/s and 100 checks/s | 3.0 cores | 1.2 cores, or 60 µs a write |
| 120,000 checks/s and 1,200 writes/s, capped | | 2.5 cores, p99 2.5 ms |
| The same with 20,000 writes/s | 3.7 cores, 6% failed, writes' p99 120 ms | 3.3 cores, none failed, p99 9.8 ms, writes' p99 19 ms |

So beside checks a write costs 42 µs, against the 35 that we aimed at, and that is before merges reach their steady cost. In a cell eight wide, a node that only follows took 0.38 of a core in 4706286.
It now took 0.28 and 0.33 with the eight nodes on half as many cores and another test beside them, and 0.13 at 5 million on a busy machine, where batches are larger. Those runs do not compare well, and
the aim of 0.15 is not shown. A fifth or more of it is the skeleton's.

## Ten minutes are not held

Both runs below were on one machine at once, at e96e59f, and its host kept the machine's processors waiting for 1,470 s of the 700 s run. Other runs saw 2 s at most. So they overstate the fault, by an unknown amount.

| 120,000 checks/s and `heavy-writes`, capped | Result | Memory |
|---|---|---|
| 20 million, 10 minutes | Writes timed out from the second minute, and from the fifth most did. The node took 3.4 cores, and answered about 72,000 checks/s | Flat at 1,160 to 1,180 MB. The delta stayed at 128 to 138 MB |
| 500 million, 8 minutes | A p99 of 25 ms in the first minute. Under 4% of checks failed in the next two, and then a third or more | 15.0 to 15.6 GB. The delta reached 970 MB |

None of 89,602 verified answers was wrong. With 20,000 checks/s on a busy machine, the smaller node took 99% of the writes for ten minutes on 1.7 cores. We know of four things that grow or press.

- **The collector has about 130 MB of room under the 1.3 GB cap, and a write allocates 7.7 KB.** So it runs one to three times a second, which costs little CPU. We suspect it of the tail, and have not shown that. Under a flood, the cache's memory of recent edits took 129 MB, and a single node kept
  two more copies of the log's end, 68 MB. Both are now smaller. The voter's memory of conflicts takes 64 MB more.
- **The data grows** by a third to a half in ten minutes, and the cap does not. From the third minute some lists were on disk.
- **Merges cost 14 µs a write by then,** and 2 to 4 µs in the first minute. An anchor with one new row has all its rows unpacked, hashed and packed again.
- **The history is still compacted,** at 15 µs a write in one profile of the ninth minute. Each flush spans all keys, so every sixth rewrote the level below.
  Now every twentieth does. Side by side on a busy machine, from 100 to 250 s into 20,000 writes/s, that took it from 9.5 to 4.8 µs, and the whole write from 69 to 63.

### On machines of their own

The same at 20 million, on 8-core virtual machines with four cores for the node. One good run of 8924df9 and one bad run of 64f3464 looked like a regression, so we ran both again on two machines, in opposite orders.

| Commit | Machine | Minutes | Checks failed | p99 in each minute |
|---|---|---|---|---|
| 4706286 | C | 4 | 84% | |
| 8924df9 | A | 5 | None | 5.8, 3.9, 12, 8.1, 8.8 |
| 64f3464 | A | 10 | 24% | 45, then failed |
| 8924df9 | A | 5 | None | 9.1, 15, 6.1, 18, 36 |
| 64f3464 | A | 5 | 0.26% | 6.9, 17, 13, 12, failed |
| 64f3464 | B | 5 | 0.28% | 11, 39, 28, 64, failed |
| 8924df9 | B | 5 | 2.9% | 5.3, 6.9, 27, 153, failed |

Each commit was the worse on one machine, so they show no regression, and cannot rule out a small one. The first good run was luck. The node has 3.2 to 3.6 of its four cores busy, and the tail grows with the minutes,
as the data and the cost of merges do. Writers are not slowed soon enough to save the checks.

## Starting

At 500 million, with an empty page cache and after a clean stop:

| Delta | Cap | Serves after | Then |
|---|---|---|---|
| None | 20.5 GB | 14 s, which includes the skeleton | 2% of 100,000 checks/s failed over 20 s |
| 2.2 GB of files, about 1 GB in memory | 20.5 GB | 27 s | 11% failed |
| The same | 2.8 GB (`on-disk`) | 19 s | The kernel killed it |

A store reads its whole delta into memory as it opens, whatever its budget. So one that is restarted with far less memory than it was written with can fail. It should merge first.

## Planted bugs

| Bug | The store's tests | The simulation | `pemba chaos --fault kill-saving` |
|---|---|---|---|
| The file is not synced | Caught | Caught | Cannot see it: a kill loses no page |
| Its directory is not synced | Caught | Caught | Likewise |
| Files are removed before Pebble stops naming them | Missed | Caught | Not tried |
| The last three revisions are named but not written | Caught | Caught | Caught |
| A dropped slot's rows return at a restart | Caught | Missed | Not tried |
| Rows past the applied revision are saved | Missed, and then caught by a stricter test | Missed | Not tried |

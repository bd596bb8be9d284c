# Merges beside checks, and lists from disk

## The problem

Once the delta is full, merges cost each of four nodes 2.8 µs a write. In [the sustained benchmark](sustained-benchmark.md), half of the checks over 10 ms were blamed on them.
There were three aims: no step over half a millisecond, no garbage but the new lists, and half the CPU.

**The long steps that we found are gone, but for one of about a millisecond. The garbage is nearly only the new lists. The CPU fell by about a fifth, which is a miss.**

All figures come from a shared virtual machine whose load was 50 to 250 on 32 cores. The same binary differed by a third between runs, and instructions could not be counted. So only runs that were side by side compare.

## Finding the long steps

`tools/stalls` names the goroutine, but not the step. So we patched the profiler to write Go's execution trace too, and listed each stretch of over 0.6 ms in which a goroutine held the only processor, by its stack.
Two one-thread nodes had 10 million tuples and 512 MiB each, and took 100,000 checks and 10,000 writes a second for 40 s. Other processes added stretches of about 4 ms at random places, which we ignored.

We expected the merge's own loop to be the cause. It was not: its slices averaged 0.29 ms.

| Step | Before | Now |
|---|---|---|
| Beginning a writeback. Only the wait before it gave up the processor, but the call itself can wait too | 7 calls of up to 20 ms in 80 s | Has no processor. None was seen |
| A read that misses the page cache | As long as the disk takes, from the code. One read took 7 ms | `preadv2` with `RWF_NOWAIT` takes what is cached, and the rest is read without a processor |
| Closing a removed file of 64 MiB. It had no processor, but it had the node's one core | 11.5 ms of CPU, in a separate program | Its pages are evicted in steps, of 0.26 ms for 2 MiB. The close then takes 0.4 |
| The same, if a reader closes it last | On that reader's processor | In another goroutine |
| Choosing the next merge, after each change and each second | About 1.5 ms | Pauses at each shard |
| Copying the edits that a merge leaves | Up to 2 ms, and grows with the delta | Pauses |
| Sorting one slot's rows, and gathering them if they were not preloaded | Unbounded, for a hot object | Pauses |
| Writing the delta while the log waits for it | Up to 16 MiB in one step, from the code | Takes turns with checks |
| Clearing a new table of lists, and the buffers for it | All at once, from the code | They are not cleared |

These remain:

- Installing a merge takes 1 to 1.4 ms. It copies `Layers`, encodes the whole manifest and commits that, under locks that the log needs.
- A write to the page cache keeps the processor. It takes 27 µs for 64 KiB, and at most 2.6 ms was seen. On a disk that throttles writers it would take longer. Giving up the processor for every write would make each wait for its turn again, which we judged worse and did not measure.
  Creating, renaming and unlinking a file keep it too. Unlinking takes about 60 µs.
- One very long list is still sorted or edited in one step.
- A node with several threads uses plain files, since a call then stops only one of them.

Pebble's flushes and compactions caused no long stretch in those traces. They were short, and had no sweep of the history.

**We could not show a better tail.** One run of each with `STALLS=1`, for 60 s, gave a p99 of 15 ms before and 29 after, with no wrong answer. Other processes and the host had about three fifths of the blame in both, and merges 21 and 22%.
That share probably says little. The tool adds up a core's work since it was last idle, and a merge fills all idle time, so it is blamed for slow checks that only coincide with it.
In the trace after the changes, the port waited over 3 ms in 1.1% of its pauses in which a merge ran, and in 1.5% of the others. Merges took 3.5% of the time in those waits. A quiet machine must settle it.

## The CPU

These are counts for one write, in a store that owns all slots and has 5 B of delta for each tuple:

| Rows of the base | Their anchors | Stretches copied | Rows added | Versions for the history |
|---|---|---|---|---|
| 39 | 5.8 | 2.3 | 2.3 | 3.3 |

Unchanged anchors were already copied whole, and took only a seventh of the time. But the anchors that change are the large ones, and each of their rows was unpacked, compared, encoded again, and hashed for its list.

| Change | Its part of the profile, in seconds, before and after |
|---|---|
| Rows with one run and form are copied together, and compared while still packed (c7d3b949). Records are copied whole even if their runs have other numbers, by patching a byte (09757ab7) | Copying single rows: 2.97 and 0.64. Whole anchors: 1.49 and 2.38 |
| A changed list is the old one with edits (c7d3b949) | Within those. Hashing: 0.99 and 0.43 |
| The delta's rows are prefetched (77b45f7d) | Gathering and sorting: 1.26 and 0.96 |
| All of a merge | 11.3 and 9.0 |

`BenchmarkHeavyWrites -tuples 12000000 -share 4` is one node of four. Each pair ran at the same time:

| | Before, µs a write | After | Bytes allocated, before | After |
|---|---|---|---|---|
| `quillhouse` | 3.96, 4.01, 4.65, 4.14 | 3.41, 3.26, 4.28, 3.65 | 175 | 127 |
| `long-names`, 6 million | 12.3 | 13.1 | 305 | 164 |

That includes joins, and the collector's work on the benchmark's own garbage. So it shows 8 to 19% where the profile shows 20. Long names gain nothing, since their time is Zstandard's.

Our first guess was that hashing the anchors' names mattered, and we planned to take their IDs from the lists in memory. It was 2% of the time. The second was that the first two changes would halve the cost.
By themselves, with the prefetching, they went from 17.6 to 16.6 µs where small shards are merged together, and from 4.3 to 3.1 where each is merged alone, in one pair each.
Shards seldom number their runs alike, so all but the largest were still copied row by row. The profile is now flat.

An edited list could be wrong where one made from rows could not. So the rows are still counted, and a list of another size makes the writer give up the table's lists, which are then read from the new file.
With the store's calls of `Drop` removed on purpose, every answer in its tests stayed right.

### The roofline

This is arithmetic, for one node of four, which has a quarter of the counts above.

| For each write | µs |
|---|---|
| 160 B of the base read, checked and written through the page cache, at 0.8 ns a byte | 0.13 |
| 110 B of lists copied twice, and 1.5 names hashed | 0.10 |
| One row of the delta read, sorted, encoded and applied to its list | 0.22 |
| 0.8 versions written to the history, and joined once | 0.10 |
| In all | 0.55 |

At 200 million under the cap, a node has 50 million tuples and 222 MB of delta, or 4.4 B a tuple. The first two rows grow by a seventh, to about 0.6 µs in all. A shard is merged when it has twice the average delta, and a write takes 50 B of that.
So a cycle of all shards takes 445 s at the peak, and writes 1.6 GB.

Over half of the time still goes on the base, and only rarer merges can remove that. We would fold the edits into the lists in memory without writing rows, as [merge-cost.md](merge-cost.md) proposed. The code that edits a list now exists. It was not built.

## Garbage

Writers now share their buffers, and new lists are numbered before their table is allocated. Before, a table of documents was allocated twice in each merge. `TestAMergeAllocatesLittleButItsLists` holds a writer to its lists and a sixteenth.
Tables have no pointers. A merge also leaves a few hundred kilobytes of `Layers`, slots and the manifest.

**The new lists alone can exceed the aim of 1 MB a second.** A cycle replaces all that are in memory, so 1 GB of lists at 200 million would be 2.2 MB a second. Reusing their memory needs every reader of a list to hold a pin, including the checks that wait. That was not tried.

## What grows in an hour

The bytes for each write are measured by `BenchmarkHeavyWrites`, for one node of four. The rest is arithmetic for 200 million tuples, 20,000 writes a second and `history: 10m`. No hour was run.

| Part | B a write | Bound |
|---|---|---|
| The delta in memory | 50 | Its budget, 222 MB |
| The delta's files | 80 | One cycle and one file, or 0.8 GB |
| The history | 11.6 | 16 minutes, since sweeps keep 11 and are 5 apart. That is 220 MB, and a thousandth of that in memory |
| Times of revisions, in Pebble | 1 to 3, from the format | The same 16 minutes, or 60 MB, and what compactions have yet to drop |
| **Segments** | 7.2 | **None: 0.5 GB an hour** |
| **Lists, with IDs** | About 6 | **None: 0.4 GB an hour,** until their budget is full. Documents' lists are then read from disk |

The last two grow because the workload creates more than it deletes. They grow by a third in an hour, and the base's part of a merge with them. Between the second ten minutes and the last, that is about 1% of a node's core.
Lists that leave memory would cost far more.

## Lists from disk

`BenchmarkColdLists` in `internal/storage/segment` reads documents of four viewers on one thread, after evicting the file. These are three runs.

| Way | µs of CPU a list | Thousands of lists a second |
|---|---|---|
| One at a time | 68, 77, 80 | 7, 5, 7 |
| 48 readers, each of which begins its read and yields, and then keeps the processor while it waits | 23, 17, 22 | 35, 48, 39 |
| The same, giving up the processor. This is what a node does now | 23, 28, 17 | 41, 34, 58 |
| One reader that begins 16 reads, and then makes those lists | 19, 20, 19 | 35, 28, 38 |
| The same with 64 | 17, 17, 16 | 45, 44, 48 |
| With 64, all in the page cache | 8.9, 7.5, 7.6 | 112, 133, 132 |

Giving up the processor costs nothing that this can tell from noise. Batches gain only a quarter over 48 readers that are all busy, but four times over a lone miss, which is what a node has at a moderate rate.
Half of a batched miss is not the read: it is two system calls, finding the record in its block and making the list.

So the design for reading a batch's misses together is as follows. None of it is built.

1. The batch calls `Table.Prefetch` for all of its misses, and parks those checks as one group, with no goroutine for each.
2. At the next tick it reads each block with `RWF_NOWAIT`, and resumes together the checks whose blocks have come. A read takes less than a tick, so the thread never waits and never changes hands.
3. A block that is still absent after a few ticks goes to today's readers, and so does a list of several blocks.

That should take about 17 µs for the list on this machine, which leaves little of a check's 20. Remembering where a block's records start would take up to half of that away, and `io_submit` some of the rest, but it bypasses the page cache.

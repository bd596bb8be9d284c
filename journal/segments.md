# Segments, the delta and the history

## The problem

In 96acf78 a relationship was two rows in Pebble, and again a list in an arena that a scan had to fill. That was 85 bytes on disk, 135 in the process, 9 s to restart
at 20 million, an emptied cache after each import, and 3,000 checks a second from disk. [storage-layout.md](storage-layout.md) had already named the remedy: files of finished lists.

Unless they say otherwise, figures here are single runs of `quillhouse` on a 32-core virtual machine that other work kept two thirds busy. The same binary differed by a tenth between runs.
[runs-one-machine.md](runs-one-machine.md) has those from an idle machine.

## Choices

**Segments as the store, and not as an index beside Pebble.** Only the store was built (56f524f). An index would have kept Pebble's 85 bytes and its compactions of every import, and added 22.
That is arithmetic, not a measurement of both. What made the store a small step is that Pebble keeps the delta under the very keys that it kept everything under. A released store is then a store
with no base, and the migration is a merge.

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| How are lists held? | Read into the heap, a table at a time, within a budget | Mapping the files. A page fault cannot be told from a hit without a system call, it would stall a connection, and the simulated disk cannot be mapped |
| What is a file? | Any set of slots, with the layer saying which still count | A file a slot: an import of 50,000 rows would be 4,096 files |
| How deep is the tree? | One base, and a delta in memory as long as a cycle of merges | Levels of flushed writes: each is one more probe for each of a check's 45 lists |
| What is in the delta? | Edits, chained by list | Rewritten lists: a write would cost the length of its list |
| How is the past read? | Each row has its revision, and a merge moves what it replaces to the history | Keeping old segments, which is the whole store for every cycle |
| How is the delta cleared? | A few range deletions, and the rows that came meanwhile set again | A deletion for each row, which doubles Pebble's writes |
| How are names packed? | Hexadecimal and UUIDs by hand | Compressing blocks, which would stop merges from copying records as they lie |
| Which plan does a table suit? | It records the layout of each kind that it has | A fingerprint of the whole plan, which any change of schema would void |

## A check got slower first

In bulk at 20 million, checks for each CPU-second. The arena's lookup was one table; now it is a base, a delta and any layers.

| Build | |
|---|---|
| 96acf78 | 73,000 to 77,000 |
| Segments (56f524f) | 55,000 and 63,000 |
| Fewer loads to reach a table, and a scout that reads bases alone (ef46d69) | 61,000 to 66,000 |
| A filter before the delta, and copies of hot edited lists (e0ade60) | 61,000 to 65,000 |
| The same, with a new profile for the compiler | 66,000 and 69,000 |

We spent two rounds on the delta, whose probes were a tenth of the profile, for a gain that the noise hides. The clearest loss was elsewhere: `default.pgo` names functions by package, so moving the
packages had silently turned it off.

On a quiet machine, alternating with 96acf78 three times, the loss was plainer. Four cores, 20 million, commit 62434fa:

| Traffic | p99 ms, 96acf78 | With segments | Checks a CPU-second, medians |
|---|---|---|---|
| 160,000/s | 2.0, 2.8, 1.9 | 3.1, 2.2, 3.2 | 53,100 and 49,500 |
| 200,000/s | 13, 6.1, 3.1 | 35, 7.5, 14 | 61,300 and 58,400 |
| 260,000/s in calls of 50 | 5.2, 4.8, 4.3 | 54, 5.6, 35 | 94,000 and 78,100 |
| 126,000/s with `onboarding` | | 24, 8.6, 69 | 35,300 |

So segments have cost the top rate, and that is not yet won back. The second repeat was much the best in every row, with 88,000 in bulk, and we do not know why.

## Reads from disk

With documents on disk, a node of 500 million answered 42,000 of 80,000 checks a second on 2.6 of its 4 cores. It made 24,000 reads a second of a disk that gave `fio` 100,000. A goroutine in a read keeps its
processor until the runtime's monitor takes it, so four cores had about four reads in flight. A reader now asks the kernel to begin the read, yields, and then reads (0e3e566).

| 500 million, four cores, runs of 10 s | Lists in memory | Rate | p99 |
|---|---|---|---|
| Capped at 10.5 GB, before | 6.3 of 11.0 GB | 80,000 | Half failed |
| After | The same | 80,000; 100,000; 120,000 | 4.9 ms; 3.4 ms; 5% failed |
| Capped at 2.8 GB (`on-disk`) | 1.4 GB | 10,000; 20,000; 30,000 | 9.2 ms; 5.0 ms; 100 ms |

A check made 0.5 reads under the first cap and 2.7 under the second, at about 25 µs of CPU each. Only [smaller lists](numbering.md) will change that.

## Imports and copies

| | Tuples a second for each core |
|---|---|
| 50 million on 4 cores | 144,000, and 129,000 of CPU with the merges that follow |
| 500 million on 8 cores | 95,000, and 95,000 of CPU with the merges. Its first 60 million went at 126,000 |

One thread merges imports with each other, and at a million tuples a second it falls behind: the stack reached 109 layers before bases caught up. The disk peaked at 30 GB for 26.7.

`onboarding` at 110,000 checks/s had a p99 of 36 ms and refused 20,000 checks. Sorting 32 MB holds a processor for 150 ms. With the sort giving way it was 14 ms, with none refused. Five layers add a
sixth to a check, in probes of their filters.

An empty node refilled 40 million from an idle peer, with four threads at each end:

| Way | Seconds |
|---|---|
| Replaying the log and fetching each missed import's rows | 43, 40, 36 |
| Finished segments, two transfers at once | 16.0, 16.4, 16.0 |
| Four at once, and each end on cores of its own | 9.2, 9.3, 9.0 |

## Thirty minutes of writes

The first attempt, at 20,000 writes and 20,000 checks a second on four cores under the 10.5 GB cap, found three faults that no short run had.

- **Merges at a fixed quarter of a core were too slow.** A shard takes 4.7 core-seconds, so a cycle took 22 minutes, and the edits grew to twice their budget, where merges take half of the cores. Rests now shorten as the edits grow.
- **The kernel killed the node after 19 minutes,** with the collector's limit a gigabyte below the cap. We blamed our advice to use huge pages, which stays on a range and lets the kernel refill what the collector
  has given back, and now withdraw it. That was a guess, and the gap stayed. The process's map then showed 1.1 GB in C's heap, which is Pebble's in a build with cgo, and is enough alone. The limit now leaves out
  whatever the process holds that the collector does not see.
- **The restart took 223 s,** because the clients kept sending and the loader yielded after every block. [Warming](storage-layout.md#warming) had taught that once already.

The four cores were full throughout, and about an eighth of the writes timed out. The writes alone take about two: a goroutine and a call for each, and 0.4 for Pebble's compactions of the delta.


The second attempt had those fixes, 40,000 checks and 20,000 writes a second, and eight cores, which other work shared. **Memory was flat and latency was not.** The process stayed between 9.1 and 9.3 GB.
The edits rose to 0.9 GB, where merges take half of the cores, and stayed there. But 16% of the checks failed, the median took 45 ms, and some writes timed out. None of the 31,313 answers that could be compared was wrong.
The node got 3 to 7 cores, so this does not say what a quiet machine would do.

What a store does afterwards matters too. These runs followed it, on four quiet cores, each start after a SIGKILL with an empty page cache:

| Cap | Edits to merge | Serves after | Traffic | Result |
|---|---|---|---|---|
| 10.5 GB | 0.42 GB | 17 s | 50,000/s for 15 s | p99 of 68 ms, none failed |
| | 0.40 GB | | Then for 30 s | p99 of 7.7 ms, but on 3.2 cores |
| 2.8 GB | 0.36 GB, three times this cap's budget | 5 s | 20,000/s for 30 s | Four fifths failed, while merges took half of the cores |

So the rates under "Reads from disk" are those of a merged store. After heavy writes a node is much slower until its merges have caught up.

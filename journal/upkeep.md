# What writes cost a node, measured part by part

## The problem

Four one-thread nodes should hold 800,000 checks and 20,000 writes a second. Following the log, folds, merges and saves took about a quarter of each. The aim was 3.5 µs for a write on each node, and a merge whose cost follows what has changed.

**The aim is missed. A write still costs each node of four 5 to 6 µs, and its share of accepting writes 3.3 to 3.8 µs more.** We found one whole step to remove, which was a bug, and made saves and joins cheaper. Three other designs gained nothing that we could measure.

## The method

Go's profiler takes 100 samples a second, which is too few for a part that takes 1% of a core. Two clusters also differ by more than most of these parts. So two nodes of one cluster ran one build and two ran the other, through `pemba local --wrapper`.
They followed the same log at the same time. `perf record -e cpu-clock -c 800000 -g` sampled all four, and each sample went to the first part that its stack matched.

The places of a cell are not quite alike. In the first series the newer build always had the second and the fourth, and parts that had not changed differed by up to 12%. The second series swapped them in its middle run.

## Where a write's time goes

This is `region.sh` on 32 quiet cores, and the two nodes that lacked the changes below. It had 24 million tuples from seed 85101, 400,000 checks and 20,000 keyed writes a second. With `MEMORY=272MiB` the deltas were full, and had about 5 B for each tuple, as under the cap.
No check or write failed, and none of 64,836 verified answers was wrong.

| µs of each write, on each node | Three runs |
|---|---|
| Receiving the log | 0.38, 0.41, 0.35 |
| Decoding it, and telling the observers | 0.33, 0.38, 0.33 |
| Hashing names, and the delta | 0.87, 0.97, 0.82 |
| The copies, and the recent edits | 0.64, 0.69, 0.57 |
| The skeleton's edits | 0.55, 0.59, 0.50 |
| Their folds | 0.57, 0.62, 0.52 |
| The delta's files, and the timeline | 0.38, 0.42, 0.35 |
| Merges | 1.98, 2.17, 1.72 |
| **In all** | **5.7, 6.3, 5.2** |
| Accepting a quarter of the writes, from their headers to their replies | 3.4, 3.8, 3.3 |

No save or join fell in those 40 s. By the figures below, a save added about 0.6 µs at 200 million, and each tier of joins about 0.4.

## What changed

Each figure is from 32 cores that ran nothing else, with the two builds side by side.

| Change | Before | After |
|---|---|---|
| [Lists are no longer loaded in each trough of the skeleton's size](bugs/lists-reloaded-under-writes.md). µs a write, at 40 million | 0.89, 0.59, 1.05 | 0.01, 0.12, 0.01 |
| A save copies short records as they lie. Seconds of CPU for 100 million, by `tools/bigskeleton` | 2.5, 1.6, 1.7 | 1.8, 0.9, 0.9 |
| A join copies each version still packed. Seconds of CPU in `BenchmarkHeavyWrites -tuples 8000000 -share 4` | 1.73, 1.62, 1.73 | 1.44, 1.44, 1.06 |
| A merge counts a copied run in one step, where its lists are not in memory. ns a tuple, in `BenchmarkFormats` | 243, 210, 119 | 175, 96, 92 |
| The timeline looks less at each record. µs a write | 0.15, 0.16, 0.13 | 0.12, 0.12, 0.12 |
| A merge leaves a list alone if its rows came and went since the base. Seconds of CPU for the merges of that benchmark | 10.6, 10.3, 9.5 | 10.5, 10.1, 9.6 |

The last gains nothing there. We kept its one condition, since an object with over 4,096 such rows used to cost its whole table's lists, which were then made from the rows again.
The mixed cluster gave merges 3 to 7% more on the newer nodes, without the fourth change. We take that for their places, since accepting writes also differed by up to 5%, and did not prove it.
With `long-names`, merges and joins took 7.3, 8.2 and 6.7 µs a write before, and 7.1, 8.2 and 6.4 after.

The first and the fourth rows are of a second series, with seeds 85201 and 85202, which was noisy and short. It measured 14 s that began 13 s after a start, while skeletons were being saved. Two of its three runs at 40 million failed checks, 17,620 and 106,167, and we did not find which nodes were at fault. On a busy machine the fourth change had gained 10 to 20%.

That series also ran 20 million beside a directory sync, of which about 68,000 updates a second were saved. All the upkeep took 17.2, 14.3 and 15.5 µs for each ordinary write before, and 14.5, 13.3 and 13.8 after. The gain is that of the first change.
**Writing the delta's files took 14 to 61% more on the newer nodes in all six runs, and we do not know why.** That code did not change. No verified answer was wrong. Conditional writes, reads and lookups were not timed.

## Taking turns

**Saves.** Every node counted the same changes, so all saved in the same minute. Now the log is cut into periods, and each node saves at its own phase of those, by its place in its region. Owners of the same slots in two cells are half a period apart.

| Option | Outcome |
|---|---|
| A shorter first period for each node | Not built. Nodes that restore equal files, as after an upgrade or a copy, would stay together for ever |
| Asking peers for a turn | Not built. A save would wait on messages, and a slow node would hold up the rest |
| Slots in a fixed cycle of time | Not built. It needs three more thresholds, for periods that are shorter and longer than the cycle |
| **A period of revisions that is a power of two** | Chosen. Nodes agree on it without state or messages |

Rounding down also makes the file fresher. At 200 million and the peak, a period is 4.2 million revisions in place of 5.8. So saves are 1.4 times as frequent, and each takes about 0.55 of the CPU. They write 3.8 MB a second in place of 2.8. Those figures are arithmetic.

One run of four nodes at 40 million, on a busy machine, showed the rule and its weakness. Saves took 47 s. They began after 98, 135, 186 and 200 s, and then after 267, 295, 305 and 309.
That period of 105 s was shorter than a save and the minute's rest after it, and seems to have been near the next power of two. The phases then drift, and for 5 s all four were saving. At 200 million neither holds, but only a unit test has tried that size.

**Merges** have no phase to shift. Once the delta is full, a node merges its largest shard every few seconds, at an even rate. What nodes shared was the onset: nothing for five minutes, and then twice the steady rate, since no shard was yet larger than the average.
A merge's rest now follows the time that it worked, and not the time that it waited too. So a busy node merges from the first minute: at 100 million, with deltas far from full, merges took 1.3 to 1.6 µs a write. Short runs therefore show a cost that they used to hide.

**Sweeps of the history** still come together on all nodes. They are tied to the promise of erasure, and we left them.

## What failed

| Design | Outcome |
|---|---|
| [Folding 32 objects under one lock, and warming all that an edit touches](unshipped/folds-in-pieces.patch) | On a crowded machine, folds took 9 and 15% less, and edits 8 and 10%. On quiet cores they took 0.57, 0.61 and 0.51 µs against 0.57, 0.62 and 0.52, and a restore took 6% longer. |
| [Folding after a third of a second, in place of four or five](unshipped/early-folds.patch) | On a crowded machine at 40 million, evaluation took 9% less. On quiet cores at 100 million it took 2.43, 2.55 and 2.28 µs a check against 2.73, 2.53 and 2.32, and whole nodes differed by 2% either way. A safe version would also have to know which readers need old snapshots |
| Parsing a row with its state in local variables | Within the noise of a busy machine, and not kept |

So unfolded edits cost a large graph less than [the 0.35 µs that we found in a small one](write-costs-again.md). In a profile at 40 million, reading edited records took about 0.15 µs a check, and putting documents' lists together about 0.3.

**Copying untouched blocks cannot help this workload.** By [the counts of a merge](merge-stalls.md#the-cpu), a stretch between two changes has two or three anchors, and a block has about forty. Each block has a change in every cycle.
A workload that leaves whole tables alone would gain from copying those, which we did not build.

These were rejected by arithmetic:

- **Folding edits into the lists in memory, and merging rows a third as often.** The fingerprints would take most of the delta's budget, so the lists would be rewritten nearly three times as often. That costs what the rarer merges save.
- **Keeping no edits for spared tables.** It would save about 0.7 µs a write. But documents would keep their edits twice as long, with ten checks for each write, and a node that lost its skeleton would have to merge everything at once.
- **Indexing the recent edits only on demand.** It would save 0.2 µs, and only while hardly any check takes a round.
- **Starting writes only once for each frame.** A node that took 10,000 writes a second spent 11.6 µs on each, and one that took 5,000 spent 13.1. So cold code is about a fifth of that cost.

## What stands in the way

No step is large. In a merge, system calls are 13%, and no line of Go is over 1.5%. Nearly two fifths of it depend on the rows that have changed, and would remain however rare merges were.
Following the log is mostly waits for memory, which are already overlapped: the copies and the skeleton touch about a dozen scattered pages for each write.

Accepting a write takes 14 µs, and is now the largest part. On a busy machine a fifth was its headers, half was reading, judging and encoding it, and the rest was the lane to the voter and the reply. No function in it took over 5% by itself.

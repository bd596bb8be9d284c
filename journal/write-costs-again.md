# What writes truly cost, and fewer wake-ups

## The problem

At the peak the servers took 15.9 cores, against a target of 11. In one region a second 400,000 checks added only 0.6 to 0.9 cores to the first 3, so we suspected the writes. The lone voter's cost had also risen from 0.6 cores to 0.76, and nobody knew why.

**Writes cost less than we suspected, and we found no large part to remove.** Five voters are a tenth cheaper, and a lone one two fifths. A node's cost for a write has hardly moved, and misses its aim of 5 µs.

## Checks alone, writes alone, and both

These are single runs on a busy machine. The first two rows are `region.sh small`, whose two nodes each own half of the slots and accept half of the writes. The last has four nodes on two cores.

| Load | Nodes' cores | The evaluator, µs a check |
|---|---|---|
| 120,000 checks a second | 0.66 | 2.8 |
| Those, and 12,000 writes | 1.11 | 3.7 |
| 20,000 writes, and 8,000 checks | 1.25 | |

**So writes also make each check 0.9 µs dearer**, which at the peak would be 1.8 cores. No earlier account had that part.

| Why a check is dearer | µs |
|---|---|
| A ninth of the documents that are checked have edits and are not hot. Their lists are put together or copied, and have IDs in place of numbers | 0.45 |
| Folders and groups have edits that are not yet folded | 0.25 |
| So have subjects | 0.1 |

The direct cost is from one run of five regions on quiet cores, with 6 million tuples. The deltas had not filled, so merges and saves, which were [3.3 µs](peak-neighbours.md#the-cost-of-a-write), are not in it.

| On every node | µs a write |
|---|---|
| The copies, and the recent edits that bring fetched lists up to date | 0.72 |
| The skeleton, and its folds | 0.66 and 0.50 |
| The delta, and its files | 0.62 and 0.43 |
| Hashing names and finding kinds | 0.36 |
| Receiving and decoding | 0.42 |
| In all | 3.7 |

Accepting a write took 16 µs more on one node. Each arrives alone in its tick, so its code is cold.

## Why the lone voter had become dearer

It gathered writes only while a node limited them, and a node does that only while its checks queue. As the nodes became quicker the limit went, and each frame of each node became a batch, with a sync and a packet to every node.
That is also why the voter was cheaper at 800,000 checks a second than at 400,000.

## What changed

| Change | By itself |
|---|---|
| From 12,000 writes a second, a lone voter with several nodes leaves 4 ms between batches | With writes alone, the voter went from 0.45 cores to 0.32, and the nodes from 1.25 to 1.15. A write's median rose from 7.2 to 9.4 ms. One pair, on a busy machine |
| A node leaves up to 16 ms between frames of proposals, in place of 8. A follower forwards twice in a cadence, in place of every 4 ms. The log's tables use MinLZ in place of Snappy | Five voters went from 1.64 cores to 1.27, and a write's median from 275 to 280 ms. That pair overstates the gain, since its first run lost more time to the host: see below. Compressing fell from 0.04 cores to 0.015 of that |
| The cadence counts a long record as the ordinary ones that it could hold | A directory sync had counted as 2,000 writes a second. Not measured by itself |
| A key is hashed with a pooled digest. With a compiler's profile, `sha256.Sum256` allocated | 150 B of garbage for each write that a node accepts |
| Saved files share their buffer | 0.7 MB of garbage a second |
| An evaluator's memo of edited objects has 1,024 places, in place of 128 | Its reads fell from 0.25 to 0.18 µs a check. A fifth had missed, where a twentieth would miss a table of 4,096 |

## All of those together

These compare a45f2619 with the same commit less af818c93, 065c375d, 7b69fda0 and 2ba88362, three times each, on an otherwise idle virtual machine of 32 AMD EPYC cores. No check or ordinary write failed, and no verified answer was wrong.
The runs are short, and the deltas were still filling. So they have no merges but the sync's, and more garbage than a steady node makes.

| Run | Build | Voters' cores | Nodes' cores | Checks' p99, ms | `new-enemy`'s p99 | A write's median |
|---|---|---|---|---|---|---|
| Five regions at the peak, 4 million tuples, 15 s, seed 8304, alternately | Without | 1.40, 1.39, 1.31 | 12.45, 12.09, 11.71 | 6.7, 5.5, 5.0 | 19, 17, 16 | 270, 265, 265 |
| | With | 1.23, 1.28, 1.19 | 12.06, 12.20, 11.45 | 5.6, 6.9, 4.9 | 24, 24, 39 | 275, 275, 280 |
| One region at the peak, 20 million, 20 s, seed 8305, side by side | Without | 0.67, 0.74, 0.64 | 2.72, 2.66, 2.87 | 3.8, 3.7, 4.8 | 6.3, 6.3, 8.9 | 7.7, 7.0, 9.2 |
| | With | 0.41, 0.40, 0.44 | 2.62, 2.56, 2.79 | 3.8, 3.7, 4.6 | 7.3, 6.7, 12.2 | 10.9, 10.6, 11.6 |

The five regions' nodes show no gain beyond their spread. **`new-enemy`'s p99 was higher in all six pairs, and we have not found out why.** In five regions that figure is the slowest of a few hundred checks, and the earlier pair gave 26 ms without and 16 with.
A lone voter holds no acknowledgement, so a larger batch does lengthen the time in which a node lacks a write whose token is out. [Longer runs](handed-over-checks.md#neither-suspected-regression-is-real) found no such loss.

A node's garbage was 5.2 to 6.1 MB a second in these runs, against 5.9 to 7.8. In the earlier pair, whose deltas were fuller, it was 3.0 against 3.4. **The aim of 1 is missed.** What is left is the delta itself, and the lists of merges.

## What failed, or was not built

| Option | Outcome |
|---|---|
| The lone voter always gathers, unless the second half of a gap stays empty | Tried twice, and not committed. That test was meant to spare writers who each wait for their answer. But four nodes' frames often fall in one half, so most gaps were given up |
| The voter gives up its processor for each sync, and sets no timer after each push (031e0282, removed in f46c6143) | A tenth fewer context switches, and no CPU time that we could measure |
| Quieting Go's monitor thread | It makes over half of a voter's context switches, since each sync resets it to polling every 20 µs. But it takes only 0.005 cores, and Go has no setting for it |
| A chained table for the keys in memory | Adding a key takes 0.3 µs on each voter, so at most 0.03 cores in all |
| Remembering no edits for the slots that a node does not hold | It would save up to 0.5 µs a write. But a node answers the checks that a lagging neighbour hands over, with lists from that neighbour, and needs those edits to bring them up to date |
| Copying whole records in a join of the history | Joins are 13% of merging, so about 0.1 cores at the peak, for a second way to write history. The rest of a merge has no function over 5% |
| Folds that give way during a sync, so that each takes several edits | By arithmetic, 7% of a node in the burst. It needs a new bound on the edits' memory, and our machine was too noisy to show the tail |

## A directory sync

The same clusters of one region then took a minute of a sync that offered 200,000 updates a second, beside half of the peak's checks and writes.

| Build | Updates saved a second | Checks' p99, ms | `new-enemy`'s p99 | Nodes' cores |
|---|---|---|---|---|
| Without | 105,000; 121,000; 100,000 | 5.8, 5.9, 6.4 | 13, 26, 15 | 3.30, 3.35, 3.29 |
| With | 111,000; 128,000; 105,000 | 5.9, 5.8, 6.7 | 10, 11, 15 | 3.35, 3.34, 3.33 |

**The target is missed.** The rest of the sync was refused. In a profile on a busy machine, with the delta full, an update of a sync takes about 3.4 µs on each of four nodes. The skeleton has 1.5 of that, with its folds, sweeps and saved changes. The store and its merges have 1.0, and accepting 0.4.
So 200,000 a second need 0.7 of each core, where half of the peak's checks and writes leave about 0.6. The leader's window was not the limit. The governors' limit was, which falls whenever checks queue for 3 ms.

# Holding the peak

## The problem

With idempotency keys, [179c1c54 held 10 ms in no minute](sustained-benchmark.md#the-baseline) of the peak or of one region of it. Slow checks waited for the nodes' merges and collections, and the voters took three times their CPU without keys.
This entry has the comparisons of whole commits on quiet cores. Each change has its own entry, with what it gained by itself on a busy machine.

Except for the whole peak, all runs are `scripts/measure/region.sh compare`: one voter and four one-thread nodes, 20 million tuples, 400,000 checks and 20,000 keyed writes a second. They ran on an otherwise idle virtual machine of 32 AMD EPYC cores.
The builds that are compared ran at the same time on different cores, and changed cores between rounds. Every run was verified, and no answer was wrong and no call failed.

## Less garbage, and a tick by Go's timer

936b44e4 reuses [the skeleton's memory](reusing-memory.md), the log's pages and the requests of checks and writes. Seed 7311, two minutes judged.

| Build | p99, ms | p99.9 | `new-enemy`'s p99 | Nodes' cores | Voter's cores | A node's garbage, MB/s | Its collections a minute |
|---|---|---|---|---|---|---|---|
| 179c1c54 | 6.9, 15.3, 6.4 | 35.6, 35.6, 34.4 | 16.9, 17.8, 12.8 | 3.23, 3.16, 3.17 | 1.10, 1.08, 1.10 | 22.5 | 6.5 to 8 |
| 936b44e4 | 5.3, 4.8, 4.8 | 18.8, 13.4, 10.9 | 15.0, 13.4, 12.5 | 3.34, 3.27, 3.25 | 1.07, 1.04, 1.06 | 5.8 to 6.2 | 2 to 2.5 |

Every run missed. **The nodes took 3% more CPU, though they made a quarter of the garbage.** We had expected a saving. The fixes before this work had added 6 to 7%, part of it perhaps because the compiler's profile named functions that had moved, and allocation had been only about 3% of a node's time.

## Pausable merges, the new index of keys, and two variants

4a61910f adds merges that pause, the voter's own index of keys, and links of any width. Seed 7312, one minute judged, and three builds at once on ten cores each.

| Build | p99, ms | p99.9 | `new-enemy`'s p99 | Nodes' cores | Voter's cores | A node's garbage, MB/s |
|---|---|---|---|---|---|---|
| 4a61910f | 3.7, 3.4, 3.8 | 8.4, 6.7, 12.5 | 9.2, 8.4, 12.8 | 3.09, 3.00, 3.19 | 0.50 to 0.52 | 5.2 to 5.5 |
| The same, but records take no holes | 3.8, 3.4, 3.9 | 11.6, 8.3, 21.3 | 11.3, 9.8, 10.9 | 3.07, 3.03, 3.24 | 0.50 to 0.52 | 8.8 to 9.5 |
| The same, with batches of 128 checks in place of 64 | 3.7, 3.6, 3.9 | 11.3, 14.4, 16.6 | 8.9, 9.2, 9.1 | 3.05, 3.05, 3.20 | 0.50 to 0.53 | 5.2 to 5.4 |

- 4a61910f held 10 ms in every class in two runs of three.
- **Holes save 3.7 MB of garbage a second, and no CPU that these runs can show.** We had feared a loss, since appending packed the busy records together and holes scatter them. p99.9 was lower with holes in each round, but the ranges overlap.
- **Larger batches gain nothing.** We had guessed that a batch's last rounds, in which only a few deep checks are left, were a tenth of its cost. The size stays 64.

## All of that work, against the release

1a3239ad has every change above, and a renewed compiler's profile. Seed 7414, two minutes judged.

| Build | p99, ms | p99.9 | The worst class's p99 in its worst minute | Nodes' cores | Voter's cores | A node's garbage, MB/s |
|---|---|---|---|---|---|---|
| 179c1c54 | 5.8, 8.0, 5.8 | 28.8, 36.3, 32.5 | 11.3, 15.3, 13.1 | 3.17, 3.24, 3.20 | 1.07, 1.09, 1.06 | 22.6 |
| 1a3239ad | 4.3, 4.2, 4.2 | 16.6, 19.7, 15.0 | 8.4, 9.4, 8.9 | 3.12, 3.23, 3.16 | 0.61, 0.60, 0.63 | 4.5 |

1a3239ad held 10 ms at p99 in every class and minute of all three runs, and 179c1c54 in none. **Its p99.9 still misses 10 ms, and its nodes are no cheaper.**
The one-minute runs above had a lower p99.9 and a cheaper voter. They had another seed and ended sooner, and we did not find which of those matters.

## The whole peak

`TUPLES=80000000 SEED=7413 scripts/measure/peak.sh` at e5e4dbf1, once, on an otherwise idle machine of the same kind. [179c1c54's run](sustained-benchmark.md#the-baseline) had another seed, and ran two hours earlier, so the two are not a pair.

| Minute after the warm-up | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| p99, ms | 8.4 | 6.7 | 14.4 | 9.5 | 19.1 | 22.5 |
| In the worst region and class | 18.8 | 71.3 | 21.9 | 21.3 | 37.5 | 42.5 |
| The nodes' cores | 13.96 | 13.74 | 14.17 | 13.55 | 14.63 | 14.23 |
| The voters' cores | 1.80 | 1.90 | 2.15 | 1.96 | 1.97 | 2.11 |

| Over those minutes | p50, p99, p99.9, ms | Checks failed | Seconds over 10 ms | Nodes' and voters' cores | A node's garbage, MB/s | Its collections a minute |
|---|---|---|---|---|---|---|
| 179c1c54 | 2.6, 58, failed | 0.2% | 333 of 360 | 14.4 and 3.7 | 24 | 5.5 |
| e5e4dbf1 | 2.2, 13.1, 46 | None | 56 of 360 | 14.05 and 1.98 | 4.0 | 0.8 |

**It missed in every minute.** None of 164,718 verified answers was wrong. The generator was 0.9 ms late at p99.
Collections are now too rare to explain 56 slow seconds, and we did not attribute them. The voters share the nodes' cores here and not in one region, all 25 processes write to one disk, and the data grew to 56 GB. [A later run under `perf`](peak-neighbours.md) found the causes.

## A short peak, after the voters' work was spread out

`TUPLES=20000000 MEMORY=640MiB SEED=7504 WARMUP=130s DURATION=2m scripts/measure/peak.sh` at ed6cfb51, once. It has the peak's rates, but a quarter of the data and two judged minutes, so it does not stand for the whole peak.
The host kept the machine's cores waiting for 487 s in 287, where it had for 27 s in 801 during the run under `perf`. The compiler's profile had not been renewed for the new evaluator.

| Minute after the warm-up | p99, ms | In the worst region and class but `new-enemy` | `new-enemy`'s, in the five regions | Nodes' and voters' cores |
|---|---|---|---|---|
| 1 | 8.9 | 9.5 | 12.2 to 16.3 | 14.19 and 1.79 |
| 2 | 8.1 | 8.6 | 12.5 to 17.2 | 13.99 and 1.87 |

**It missed in both minutes.** Over both, p50 was 2.3 ms, p99 8.6 and p99.9 20.6, and 21 of 120 seconds were slow. The generator was 2 ms late at p99, so it was partly measuring itself.
No call failed, and none of 155,001 verified answers was wrong. A node made 3.5 MB of garbage a second. The whole peak has not been run on this code.

## One region, at the peak and at twice the peak

9debb228 against 179c1c54, in `region.sh compare` with seed 7611, side by side with their cores swapped between rounds. Each cluster was judged for 40 s at 400,000 checks a second, and then for 30 s at 800,000. No verified answer was wrong.

| Rate | Build | p99, ms | p99.9 | `new-enemy`'s p99 | Checks failed | Nodes' cores | Voter's cores |
|---|---|---|---|---|---|---|---|
| 400,000 | 179c1c54 | 8.8, 4.5, 5.3 | 50, 24, 28 | 17.5, 9.4, 13.1 | None | 3.25, 3.00, 3.04 | 1.05, 1.02, 0.96 |
| | 9debb228 | 4.2, 3.4, 3.4 | 16.6, 9.1, 7.8 | 8.3, 6.9, 6.6 | None | 3.09, 2.93, 2.93 | 0.69, 0.76, 0.76 |
| 800,000 | 179c1c54 | Failed | | | 3, 14 and 17% | 3.93, 3.94, 3.96 | 1.04, 1.12, 1.08 |
| | 9debb228 | 46, failed, failed | | | 0, 4 and 2% | 3.67, 3.87, 3.83 | 0.56, 0.60, 0.57 |

**Twice the peak is missed.** The nodes answered 765,000 to 800,000 checks a second, against 665,000 to 774,000. At the peak's rate they are only 2 to 5% cheaper, and the voter costs more than the 0.6 of the earlier runs, for a reason that we have not found.
The second 400,000 checks cost the nodes 0.6 to 0.9 cores, of the 3 that the first took. So most of a node's time at the peak does not grow with its checks. In one profile system calls were 22% of a node, and replies alone 12%.

[A later count](longer-ticks.md) showed that conclusion to be wrong: ticks are about a sixth of a node.

## Longer ticks, in one region

Three clusters of `region.sh` ran at once, on ten cores each, and changed cores between three rounds. Each had 20 million tuples, 640 MiB for a node and seed 8206, and had first taken 2 million writes.
In each round it was restarted, and judged for 15 s at 400,000 checks a second and for 30 s at 800,000. *Without* is 06cfcbfe with ticks of 1 ms, and with clients that choose [a helper](longer-ticks.md#the-checks-that-avoid-a-lagging-node) at random.
**The host withheld 1.7, 1.2 and 0.4 cores in the three rounds, and the generators were 2 to 3 ms late at p99**, so the tails say little. No verified answer was wrong.

| At 400,000 | Median, ms | p99 | p99.9 | `new-enemy`'s p99 | Nodes' cores | Voter's cores |
|---|---|---|---|---|---|---|
| 179c1c54 | 3.0, 2.4, 2.3 | 31, 17, 24 | 53, 48, 50 | 54, 31, 18 | 3.52, 3.43, 3.44 | 1.12, 1.24, 1.25 |
| Without | 2.7, 2.3, 2.1 | 13.4, 9.5, 6.9 | 29, 20, 20 | 24, 18, 11 | 3.20, 3.31, 3.22 | 0.62 |
| 06cfcbfe | 3.2, 2.7, 2.5 | 13.8, 12.5, 7.0 | 29, 33, 12 | 23, 21, 17 | 3.07, 3.16, 3.04 | 0.62 |

**The two changes save 4 to 6% of the nodes' time, add 0.4 to 0.5 ms to the median, and do not shorten the tail.** No check failed at that rate. 179c1c54 failed some writes in two rounds.

| At 800,000 | Checks failed | Nodes' cores |
|---|---|---|
| 179c1c54 | 16, 20, 14% | 3.95 to 3.98 |
| Without | 8, 11, 12% | 3.94 to 3.97 |
| 06cfcbfe | 16, 24, 12% | 3.95 to 3.97 |

**Twice the peak is missed, and the two changes may make an overload worse.** They failed twice as many checks in the two rounds with the busier host, and as many in the third. We did not find out whether that was the ticks, the shared helper or the cores.
[Neither change was the cause](handed-over-checks.md#neither-suspected-regression-is-real). All three builds were slower here than two had been side by side in the section above. For the peak's 7.7 µs a check with its writes, twice the peak allows about 4.5.

## Ten minutes of the whole peak

`TUPLES=80000000 SEED=8207 WARMUP=5m scripts/measure/peak.sh` ran once at 06cfcbfe with `DURATION=5m`, and straight afterwards once at 179c1c54 with `DURATION=2m`, on one virtual machine of 32 AMD EPYC cores. Each loaded its own data, and both had 06cfcbfe's generator.
The deltas were full in every judged minute, and the host withheld at most 0.02 cores in those. The generator was 0.9 ms late at p99. The target asks for twelve minutes, and these had ten and seven.

| Build | p50, p99, p99.9, ms | p99 of each minute | Worst region and class in each | The same but `new-enemy` | Slow seconds | Checks failed | Nodes' and voters' cores | Verified; wrong |
|---|---|---|---|---|---|---|---|---|
| 179c1c54 | 2.3, 23.1, 57.5 | 26.9, 19.4 | 103, 60 | 31.9, 20.6 | 84 of 120 | 2,460 | 13.68 and 3.43 | 158,832; none |
| 06cfcbfe | 2.3, 5.6, 13.4 | 5.3, 5.0, 4.7, 5.5, 7.3 | 11.3, 9.8, 8.1, 10.6, 16.3 | 5.9, 5.6, 5.2, 5.9, 8.8 | 9 of 300 | None | 12.70 and 1.66 | 162,582; none |

**Every class but `new-enemy` held 10 ms in every region and minute. The target is still missed on all four counts:** `new-enemy` in three minutes of five, a p99 of 5 ms in three, a p99.9 of 10, and 11 cores.
Over the whole run `new-enemy`'s p99 was 9.7 ms. A region has about 240 of those checks in a minute, so its p99 there is the third slowest.
The nodes took between 11.8 and 13.8 cores from minute to minute, and the tail followed that. The last minute was the worst, and we do not know whether that is a trend, since the run had no `perf`. A node made 3.2 MB of garbage a second.

## What is left

A node's CPU has hardly moved, at about 7.7 µs a check with the writes. In a profile of the small form, the batch evaluator is over a third of it, and no function of the evaluator has over 3% by itself. These leads have not been tried:

- One loop over all the links of a round, without a branch or a call for each object. The limit's program has that, and Pemba spends several calls on each visit.
- A record that has fresh edits costs a wait for memory for each edit. The writer could keep the merged links beside the newest edit. That is about 5% of a node's time, less what it would cost the writer.
- Most of the remaining garbage is the new table of lists that each merge makes, the chunks of the copies, and the delta. Those are large blocks, which cost a collection little, but they set how often one comes. Their readers hold no pins. We [chose to leave those](peak-neighbours.md#garbage), and OpenFGA's regular expressions too.

# Twice the peak on the same cores

## The question

Do four one-thread nodes hold 800,000 checks and 20,000 keyed writes a second within 10 ms, under the cap and with merges running? That takes about 4.5 µs a check. This compares version 7 (b3cafb46) with version 8 after its day of work on speed.

**They do not, and we could not tell the two versions apart.** Both hold 400,000 on a quiet machine. Both answer all of 600,000, with a p99 of 5.5 to 7.3 ms, but the worst class passed 10 ms in three of those four runs. Both fail checks at 800,000.

## The runs

    TUPLES=100000000 SEED=85911 CAP=memory HISTORY=10m WARMUP=15s DURATION=45s LOADED=DIR \
        scripts/measure/region.sh 400000 600000 800000

**This is 100 million tuples, half of the target's size**, since the time allowed no more. The cap was 1,537 MB. The data had first taken 150 s of writes, which by arithmetic fills the deltas, and each run began from a copy of that.
The two versions ran side by side on a machine of 32 cores, on twelve each, and swapped cores in the second run. Each had its own generator, client and compiler's profile. Version 8's profile predates that day's code.
A run is too short for a whole cycle of merges, or for a period of saves.

In the first run the host withheld 528 processor-seconds in 251 s, against 1 and 2 in the others.

| Checks a second | Version | Run | Failed | p50, p99, p99.9, ms | The worst class's p99 | Nodes' cores | µs an answered check |
|---|---|---|--:|---|--:|--:|--:|
| 400,000 | 7 | 1 | 1,364,575 | 23, failed | Failed | 3.44 | 9.3 |
| | | 2 | 0 | 1.9, 3.3, 4.8 | 5.3 | 2.73 | 6.8 |
| | | 3 | 0 | 1.9, 3.4, 5.9 | 5.5 | 2.79 | 7.0 |
| | 8 | 1 | 1,483,700 | 26, failed | Failed | 3.35 | 9.1 |
| | | 2 | 0 | 1.9, 3.3, 4.7 | 5.5 | 2.72 | 6.8 |
| | | 3 | 0 | 1.9, 3.4, 5.6 | 6.4 | 2.84 | 7.1 |
| 600,000 | 7 | 1 | 4,543,156 | 41, failed | Failed | 3.97 | 8.0 |
| | | 2 | 0 | 2.1, 6.3, 15 | 15.3 | 3.36 | 5.6 |
| | | 3 | 0 | 2.1, 5.5, 15 | 12.5 | 3.35 | 5.6 |
| | 8 | 1 | 3,789,109 | 53, failed | Failed | 3.97 | 7.7 |
| | | 2 | 0 | 2.1, 7.3, 41 | 15.6 | 3.40 | 5.7 |
| | | 3 | 0 | 2.1, 5.5, 23 | 9.2 | 3.33 | 5.6 |
| 800,000 | 7 | 1 | 3,594,209 | 23, failed | Failed | 3.99 | 5.6 |
| | | 2 | 15,460 | 2.7, 61, 113 | 61 | 3.72 | 4.7 |
| | | 3 | 1,852,093 | 4.9, failed | Failed | 3.92 | 5.2 |
| | 8 | 1 | 4,499,789 | 45, failed | Failed | 4.00 | 5.7 |
| | | 2 | 93,316 | 2.7, 93, failed | 93 | 3.63 | 4.6 |
| | | 3 | 1,046,894 | 3.1, failed | Failed | 3.77 | 4.9 |

No write failed. None of 536,891 verified answers was wrong or undecided. Version 8 served 11 or 12 s after a start with an empty page cache, and version 7 after 15 to 17.

At 800,000, version 8's nodes took 2 and 6% less for each check in the two quiet runs. That is within the spread between runs. Its p99.9 at 600,000 was worse in both, and we did not find why.

**A later, smaller comparison did not show that.** `region.sh` had 24 million tuples from seed 8451, `MEMORY=272MiB` and 600,000 checks a second. Version 7 and a later build of version 8 ran side by side on 32 quiet cores, for three runs of 35 s in a row. They did not swap cores, and no verified answer was wrong.

| Version | p99, ms | p99.9, ms | Failed | µs a check |
|---|---|---|---|---|
| 7 | 6.4, 26, failed | 33, 76, failed | 0, 0, 355,765 | 5.3, 6.3, 6.6 |
| 8 | 4.8, 18, 69 | 24, 50, failed | 0, 0, 22,189 | 5.2, 6.2, 6.5 |

Both grew slower from run to run, probably as their deltas filled. So at 100 million the difference may be only that version 8 merges from the first minute. We did not test that.

## What stands in the way

The nodes reach about 4.6 µs a check only when they are over 90% busy, because batches grow with the queue. So no time is left for a stall, and 10 ms needs nearer 3.5 to 4.

From 400,000 to 600,000, each further check cost 2.5 to 3.4 µs. So 1.4 to 1.9 of the four cores do not follow the checks. [Writes take about 0.75 of that](upkeep.md#where-a-writes-time-goes): 5 to 6 µs on each node, and 3.5 to accept them. We take the rest for the ticks, and the smaller batches of a lower rate.

A profile earlier that day had 100 million and 400,000 checks, without the cap and before the evaluator's last changes. It divided a node's time like this, in three runs:

| Part | µs a check |
|---|---|
| The evaluator | 2.7, 2.5, 2.3 |
| The port, the kernel, the scheduler and all else | 2.9, 2.8, 2.7 |
| Following the log, folds and merges | 1.1, 1.1, 1.0 |
| Accepting writes | 0.7, 0.8, 0.7 |

The evaluator is a third of the node, so a gain there is a third as large here. We did not profile the final runs, and cannot say where that day's gains went. One known cost is that [merges now take their share from the first minute](upkeep.md#taking-turns).

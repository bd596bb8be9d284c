# Porting the speed of 3be771b

## The problem

3be771b was about twice as fast as 0388a78 on one node, but it never passed CI and lacks the later fixes. It was brought over a piece at a time, so that each piece could be reviewed against those fixes and timed.
The target was 95% of its checks a CPU-second on three loads. **The port has 1.75 to 1.84 times those of 0388a78, and misses the target: it has 88, 87 and 75%.**

## Method

Each comparison had a fresh AMD EPYC virtual machine of 32 cores. The two builds ran in turn, three times each, for 30 s after 5 s of warm-up, on a seed that nothing was tuned to. Lists of figures are in the order of the runs.
Several loads ran side by side on separate cores, so they shared caches, memory and the disk. Each build imported its own data, and one generator served both. Memory had no cap.
Unless an entry says otherwise, `quillhouse` has 20 million relationships and `mesh` 10 million, and about 150,000 answers of each run were verified.

```sh
SEED=76 PEMBA=./old BENCH=./new SERVER_CORES=0-3 GENERATOR_CORES=4-9 scripts/measure/one-node.sh "--brief --duration 30s --rate 200000"
```

## Against 0388a78

One node on four cores, seed 76. No check failed, and no verified answer was wrong. Memory was read once, 33 s after the start.

| Load | Build | Checks a CPU-second | p99, ms | Median, ms | Resident memory, GB |
|---|---|---|---|---|---|
| `quillhouse`, 200,000/s | 0388a78 | 61,918, 61,545, 60,875 | 7.34, 4.69, 2.89 | 0.4 | 1.9, 1.9, 1.9 |
| | b30da32 | 103,143, 115,692, 107,596 | 3.44, 3.28, 3.28 | 1.4 | 2.3, 3.2, 2.2 |
| `mesh`, 100,000/s | 0388a78 | 30,564, 29,963, 30,307 | 14.69, 4.92, 3.75 | 0.7 | 1.2, 1.2, 1.2 |
| | b30da32 | 54,777, 60,948, 55,867 | 3.59, 3.28, 3.52 | 1.5 | 2.0, 2.0, 2.1 |
| `heavy-writes`, 120,000/s | 0388a78 | 34,697, 34,729, 34,909 | 31.25, 14.06, 5.47 | 0.4 | 3.8, 3.8, 3.7 |
| | b30da32 | 59,603, 72,622, 63,793 | 4.61, 3.28, 3.59 | 1.4 | 2.9, 3.0, 3.0 |

Two things got worse: the median check takes up to a millisecond longer, and a node with no cap holds more memory unless writes are heavy.

## Against 3be771b

The same, with seed 75. cbfae2c has a new profile for the compiler, and every piece but the dispatcher of rounds. No check failed, and no verified answer was wrong.

| Load | Build | Checks a CPU-second | Ratio of medians | p99, ms | Writes' p99, ms |
|---|---|---|---|---|---|
| `quillhouse` | 3be771b | 106,627, 133,279, 111,036 | | 4.22, 3.36, 3.83 | 7.7, 7.0, 7.2 |
| | cbfae2c | 90,234, 98,189, 114,877 | 88% | 5.31, 3.52, 3.20 | 8.8, 6.6, 6.4 |
| `mesh` | 3be771b | 55,892, 69,086, 57,398 | | 4.53, 3.52, 4.14 | 7.8, 7.0, 7.3 |
| | cbfae2c | 46,416, 50,047, 56,981 | 87% | 5.78, 3.83, 3.52 | 8.6, 6.4, 6.7 |
| `heavy-writes` | 3be771b | 74,288, 97,484, 77,711 | | 4.45, 3.67, 4.22 | 17.5, 15.9, 16.9 |
| | cbfae2c | 51,909, 58,557, 68,376 | 75% | 5.47, 4.06, 3.44 | 12.2, 10.9, 9.5 |

This host was unsteady. One build varied by a quarter, and in the first pair of runs the host withheld 1% and 4% of the 32 cores' time. Only the gap under `heavy-writes` is outside the spread.

We have not found its cause. The port [gathers writes for less time, and has more guards](write-batches.md#on-main), which fits its quicker and costlier writes.
One pair of profiles on a busy machine put about two fifths of the extra time in starting a write on the port.

## Both builds profiled

[At ef5ad368 the ratios were 74, 84 and 74%](write-garbage.md#measured-afterwards). That commit had [the shorter ticks that were later removed](one-tick.md): 0.5 ms at 200,000 checks/s, 0.83 ms at 120,000, and the full 1 ms at `mesh`'s 100,000.
Half ticks cost a tenth by themselves. That fits most of the fall of `quillhouse` from 88%, and its median of 1.0 ms.

These are alternate runs of 3be771b and 482f380b, each with its compiler's profile, on three cores of a machine at a load of 70 to 80. There were 4 million tuples, and a CPU profile ran for 5 s of each.
**They lasted 7 or 8 s at half the target's rates, and were not verified, so they do not show that the target is met.** No check failed, and p99 was 17 to 33 ms for both. `mesh` was not run.

| Load | Warm-up | 3be771b, thousand checks a CPU-second | 482f380b | Ratio in each pair |
|---|---|---|---|---|
| `quillhouse`, 100,000/s | 3 s | 98.6, 91.0, 87.6 | 87.7, 97.1, 96.8 | 89, 107, 111% |
| | 17 s | 91.9, 115.1, 93.9 | 81.2, 101.3, 93.3 | 88, 88, 99% |
| `heavy-writes`, 60,000/s and 10,000 writes | 3 s | 50.7, 44.0, 44.3 | 45.3, 41.8, 42.6 | 89, 95, 96% |
| | 17 s | 40.7, 44.4, 45.1 | 42.4, 46.4, 45.8 | 104, 105, 101% |

The cells below are CPU-seconds in 15 s of the runs with the longer warm-up, for 3be771b and then 482f380b. Rows overlap.

| | `quillhouse` | `heavy-writes` |
|---|---|---|
| All | 13.99, 15.80 | 19.20, 18.82 |
| The evaluator | 5.03, 4.00 | 5.19, 3.59 |
| The rest of the port's loop | 6.51, 8.46 | 6.28, 6.99 |
| Starting writes | 0.12, 0.24 | 0.71, 1.28 |
| Collapsing small pages into huge ones | None, 0.43 | None, 0.64 |
| Allocating | 0.29, 0.65 | 0.57, 0.80 |
| Authorizing each call by its secret, where 3be771b looked up the key's name | None, 0.20 | None, 0.21 |
| Writing to sockets | 1.03, 1.04 | 0.97, 0.91 |

So the evaluator has gained a fifth to a third, and several small costs take that back. We changed none of them.
Collapsing is a cost of starting: two minutes into one run of `heavy-writes` it took 0.2%, and not 3.4%. So a comparison needs a warm-up of about that long.
We had suspected the stricter trial of ticks. In a run that logged each change of state, 99% of calls came while ticks were on.

## What each piece gained

These are medians, of the commits before and after each piece. Both had the compiler's old profile. The entries have every run.

| Piece | Gain | Price |
|---|---|---|
| [The port's loop](event-loop.md#timed-by-itself) | 32% more checks a CPU-second on `quillhouse`, 18% on `mesh`, and 2.7 times as many at a tenth of the rate | About 1 ms on the median |
| [Batches of checks](batches.md#timed-by-itself) | 26% on `quillhouse`, 55% on `mesh`, and 42% in bulk | 0.4 to 0.7 GB |
| [History in files, and cheaper merges](history-files.md#timed-by-itself) | From 51 to 31 bytes of disk a relationship. No CPU that 30 s can show | None seen |
| [Batches of writes](write-batches.md#timed-by-itself) | From 93 to 39 µs a write on one node, and from 211 to 101 in a cluster | 1 ms on one node's median write |
| [Raw system calls](raw-calls.md) | 15% in a cell of four, under unequal conditions | Not known |
| [The governor](governor.md#timed-by-itself) | No check failed beside four kinds of crowd. The runs before it were spoilt | Not known |

## Not timed

The [dispatcher of rounds](rounds.md) by itself, top rates, capped memory, `heavy-writes` for its full ten minutes, and checks in a cluster of five regions. The gain on one node says little about that last one.

## The finished version

We timed 97ef0767 against the earlier versions once more, alternately, in three runs of 30 s with seed 90211. Each node had four cores of a quiet machine, and no verified answer was wrong.
Cells are thousands of checks for each CPU-second.

| Load | 97ef0767 | 3be771b | 0388a78 | The baseline, at 2,000 a second |
|---|---|---|---|---|
| `quillhouse`, 200,000 a second | 124, 121, 120 | 49, 74, 108 | 57, 61, 60 | 0.02, 0.07, 0.56 |
| `mesh`, 100,000 | 60, 60, 59 | 34, 60, 56 | | |
| `heavy-writes`, 120,000 | 77, 80, 81 | 41, 84, 77 | | |

The nodes were stopped only 4 s after their loads, which was unfair to the old versions: they were probably still merging in their first runs. There 3be771b failed 13% of `quillhouse`'s checks and 0388a78 0.7%, and the baseline failed most in two runs.
So compare with each one's best run. Our medians are then 112%, 100% and 95% of 3be771b's, twice 0388a78's, and about 200 times the baseline's.

The next figures are of 57cf7b1a on the same kind of machine, with seed 55103. Each is a single run, and only the first was verified.

| Load, on four cores | Checks failed | p99, ms |
|---|---|---|
| Ten capped minutes of `heavy-writes`, beside 120,000 checks a second | None | 3.7 |
| 100,000 checks a second beside 200 scans; 200 watchers; 16 importers | None | 5.5; 2.7; 5.9 |
| Beside a new arrow; `onboarding`; a refill | None | 5.2; 5.3; 6.1 |
| Beside 640 large writers | None | 9.5, and 17 with fresh tokens |

Four grpc-go callers that each wait for their answer made these thousands of calls a second, in alternate runs of 5 s:

| Connections | 0388a78 | 57cf7b1a |
|---|---|---|
| Four | 16.1, 15.4, 16.4, 16.5 | 17.9, 18.3, 18.3, 19.1 |
| One | 16.4, 16.3, 15.8, 16.8 | 15.8, 17.0, 16.8, 17.8 |

# What the changes for real machines did on one

Between 7ebbc29 and e540a1a the check path gained questions, absent lists, lingering replies, gathered frames, sparse
closures and a profile-guided build. The log's traffic was cut too. All were tuned where packets are costly. On loopback they are cheap.

## Method

`scripts/measure/cluster.sh` on an otherwise idle virtual machine with 32 AMD EPYC cores. The two commits ran alternately, three times
each, with e540a1a's generator (`BENCH`). Each kept its own loaded data between repeats (`WORK`): 5 million tuples, so the scenarios
are half size, and 2 million for `library`. A repeat restarts the cluster and runs the rows in order, with `--sample 20000`.

Runs took 4 s, after a warm-up of 5 s for the first row, 3 s for the scenarios, 4 s for `library` and 2 s for the rest.
The run at 5,000 a second took 3 s after 1 s. No check failed, and no verified answer was wrong.

The host withheld 1, 38 and 4 CPU-seconds from the repeats before, and 9, 2 and 5 from those after. So discount the second one before.

## Results

| Traffic | Checks/s | | p50 ms | p99 ms | Checks a CPU-second, all processes | Cores of the checked nodes | Rounds: 0, 1, 2 |
|---|---|---|---|---|---|---|---|
| `quillhouse` | 200,000 | Before | 0.96, 1.76, 1.07 | 5.3, 10.3, 6.3 | 10,824, 10,162, 10,474 | 12.9, 12.1, 13.2 | 37%, 48%, 15% |
| | | After | 0.98, 0.92, 0.96 | 5.2, 5.0, 5.2 | 10,626, 11,623, 11,441 | 12.8, 12.9, 12.9 | 37%, 45%, 18% |
| `quillhouse` | 280,000 | Before | 1.56, 2.81, 1.64 | 7.5, 19.4, 7.7 | 13,776, 13,828, 13,680 | 14.0, 13.7, 14.0 | 34%, 50%, 16% |
| | | After | 1.29, 1.19, 1.21 | 6.7, 6.4, 6.1 | 15,144, 15,049, 15,047 | 13.4, 13.5, 13.6 | 36%, 46%, 18% |
| `quillhouse` | 5,000 | Before | 0.48, 0.60, 0.54 | 1.7, 1.7, 1.8 | 1,386, 1,161, 1,237 | 2.2, 2.6, 2.4 | 35%, 50%, 16% |
| | | After | 0.54, 0.53, 0.50 | 1.5, 1.5, 1.2 | 1,288, 1,314, 1,358 | 2.4, 2.3, 2.2 | 37%, 45%, 18% |
| `--bulk 50` | 400,000 | Before | 4.92, 6.41, 5.94 | 20.6, 28.1, 24.4 | 19,805, 19,829, 19,429 | 12.9, 12.8, 13.2 | 36%, 49%, 16% |
| | | After | 3.44, 3.67, 4.06 | 10.3, 11.6, 11.6 | 22,401, 21,821, 21,770 | 11.9, 12.2, 12.5 | 35%, 46%, 18% |
| `--client stream` | 400,000 | Before | 3.36, 5.62, 4.84 | 19.7, 57.5, 23.1 | 19,329, 19,467, 19,417 | 13.7, 13.4, 13.5 | 52%, 40%, 8% |
| | | After | 3.36, 2.97, 3.75 | 15.9, 12.5, 17.5 | 21,738, 21,395, 21,012 | 12.6, 12.9, 13.0 | 54%, 34%, 12% |
| Four scenarios | 140,000 | Before | 1.02, 1.17, 1.05 | 5.0, 6.7, 4.8 | 7,788, 7,626, 7,601 | 12.2, 12.1, 12.4 | 45%, 47%, 8% |
| | | After | 1.02, 0.86, 0.94 | 4.9, 4.0, 4.1 | 8,391, 8,567, 8,528 | 11.9, 12.1, 12.0 | 47%, 44%, 9% |
| `library` | 60,000 | Before | 0.88, 0.92, 0.98 | 3.9, 4.7, 4.7 | 3,719, 3,715, 3,670 | 11.8, 11.8, 11.9 | 32%, 50%, 18% |
| | | After | 1.37, 1.33, 1.25 | 5.5, 4.8, 4.5 | 3,936, 3,919, 4,006 | 12.2, 12.3, 12.3 | 14%, 54%, 32% |

With `--client stream` the generator ran late by 13, 58 and 14 ms at p99 before, and by 13, 10 and 13 after.

## What they show

- `quillhouse` gets 9 to 12% more checks from a CPU-second under load. Most of that is saved outside the checked nodes, by voters and
  the other regions. The checked nodes use up to 5% less.
- Bulk calls have half the p99. A lightly loaded cluster is no slower.
- **`library` lost.** Its median latency rose by 45%, and under half as many checks are answered without a round. Its nodes use
  4% more CPU. Most of the loss is because the old code held more copies than is allowed: see [below](#why-library-lost).
- Writes at 600 to 4,000 a second take about 10 ms longer at p99: 265 to 275 ms against 255 to 270. One run of each commit, just after
  a restart, was slower: 380 ms before and 340 after.

Not measured: one node, top rates, `conditional`, and the profile's own share of the gain.

## Why `library` lost

**7ebbc29 overshot its limit on copies.** A node held 16% of all relationships as copies, where its limit was 8.3% and the benchmark
allows 10%. So its `library` figures broke the rule, and are no mark to return to. A node now holds 9.1%.

We ran `pemba local --regions 1 --cells 1 --nodes 4 --memory 2GiB` with 1.95 million tuples, at 20,000 checks/s for 4, 4, 12 and 8 s in turn,
starting 4 s after the load. Each row is one such series. The machine was busy, so latencies are left out. No check failed.

| Code | Rounds 0, 1, 2 in the first 4 s | In the last 8 s | Copies on a node at the end, mean | Questions in the last 8 s |
|---|---|---|---|---|
| 7ebbc29 | 30%, 50%, 20% | 37%, 48%, 16% | 319,000 | |
| fa81bcd | 15%, 53%, 32% | 15%, 53%, 32% | 176,000 | 9,900 |
| With a copy admitted on its first use while there is room | 15%, 53%, 32% | 15%, 53%, 32% | 177,000 | 9,900 |
| With no list put off for the subject's | 15%, 59%, 26% | 15%, 59%, 26% | 177,000 | 7,700 |
| With the limit raised to a sixth | 32%, 46%, 23% | 37%, 45%, 18% | 326,000 | 9,500 |
| With both of the last two | 32%, 49%, 19% | 37%, 48%, 15% | 326,000 | 7,500 |

- The limit explains all of the fall in checks without a round. Kept copies used to share a queue with the others, and probably used up
  the bounded work of eviction in being moved. Since 5ae0277 they have their own. We read that in the code, and did not test it.
- Waiting for the subject's list, in order to ask a [question](questions.md), moves 6% of checks from one round to two.
- Admission on the second use costs nothing here. Copies reach their limit within 4 s.

Nothing was changed. Not waiting also alters `quillhouse`: at 2 million tuples its rounds went from 31%, 48%, 21% to 32%, 51%, 18%, but
it asked 15% fewer questions, and questions save bytes between real machines. Waiting only for a list that is small enough to send
would need a guess at its size before it has come. That was not built, and would win back those 6% at most.

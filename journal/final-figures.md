# Version 7's figures for the peak and the workloads

These are the last measurements of version 7. [Another entry](targets-of-version-7.md) has the targets for size, failures and keys.
Unless a section says otherwise, they ran on an otherwise idle virtual machine of 32 AMD EPYC cores.

## The targets

| Target | Verdict | Figure | What stops it |
|---|---|---|---|
| At the whole peak, nothing fails, and every region and class holds 10 ms in every minute | **Missed in one minute of six** | None failed. `new-enemy` took 14.7 ms in one region's minute | Three slow checks of a region's 240 decide that figure, and [0.4% of the class are slow](handed-over-checks.md#what-is-left) |
| p99 is within 5 ms in every minute, and p99.9 within 10 | **Missed** | 4.8 to 6.1 ms; 12.2 | The nodes are two thirds busy, so a stall of a few milliseconds takes twice as long to drain. [Voters share their cores](peak-neighbours.md) |
| The servers take 11 cores | **Missed** | 15.0, where version 6 took 18.1 | [Evaluation is 44% of a node](longer-ticks.md#a-node-of-the-whole-peak), with a flat profile, and the log 19%. Even free ticks would leave 11.6 cores for the nodes alone |
| A node's check takes 3 µs, and its write 5 | **Missed** | 6.7 µs a check with the writes included, of which a write takes [about 7 on each node](write-costs-again.md) | The same. Writes also make each check 0.9 µs dearer |
| A node makes under 1 MB of garbage a second | **Missed** | 3.1, from 24 | [Merges' lists, the delta and copies are read without pins](peak-neighbours.md#garbage), and reusing them would risk wrong answers |
| One region of 200 million holds for an hour | **Not run for an hour, and missed sooner** | p99 passed 10 ms in the sixth minute | [Merges and saves](#one-region-at-200-million) fill the four cores |
| Those four cores hold twice the checks | **Missed** | [0 to 2% failed at best](handed-over-checks.md#neither-suspected-regression-is-real), and no run held 10 ms | A check with its writes would have to take 4.5 µs |
| A burst of 200,000 updates a second is accepted | **Missed** | [105,000 to 128,000](write-costs-again.md#a-directory-sync) | An update takes 3.4 µs on every node, and the checks leave 0.6 of each core |
| Single checks from ordinary gRPC clients with TLS come near the roofline | **Not run** | | |
| Five regions on real machines | **Not run** | | It was to follow only once the first rows held |
| Every workload holds 250,000 checks a second on four cores | **Met for 12 of 13** | [Below](#the-workloads) | `mesh-linked` overloads a node that has just started |
| Every call is twice as fast as SpiceDB's, or within twice a bare round trip | **Met for 29 of 34** | [The timings](call-timings.md#beside-a-bare-server) | |

## The whole peak

`TUPLES=80000000 SEED=9005 scripts/measure/peak.sh` ran once at b7f40055, for the whole twelve minutes. [The manual](../docs/performance.md#five-regions-on-one-machine) has each minute. The host withheld 19 core-seconds in 782 s, and the generator was 0.8 ms late at p99.

| Run | Minutes judged | p50, p99, p99.9, ms | Slow seconds | Minutes with every region and class within 10 ms | Checks failed | Nodes' and voters' cores | A node's garbage, MB/s |
|---|---|---|---|---|---|---|---|
| [179c1c54](sustained-benchmark.md#the-baseline) | 6 | 2.6, 58, failed | 333 of 360 | None | 0.2% | 14.4 and 3.7 | 24 |
| [An earlier build](holding-the-peak.md#ten-minutes-of-the-whole-peak) | 5 | 2.3, 5.6, 13.4 | 9 of 300 | 2 | None | 12.7 and 1.7 | 3.2 |
| b7f40055 | 6 | 2.1, 5.2, 12.2 | 2 of 360 | 5 | None | 13.3 and 1.7 | 3.1 |

Those had different seeds and hosts, so they are not pairs. No write failed, and none of 164,644 verified answers was wrong.
In the fifth minute the nodes took 14.3 cores, and 12.9 to 13.3 in the others. By the writes' count, a whole save of the skeleton fell due then on every node, but the run had no `perf`.

## Against 179c1c54

The two builds ran the whole peak alternately, three times each, with b7f40055's generator. [The manual](../docs/performance.md#against-version-6) has the command and the latencies. Each run loaded 20 million tuples, since six runs of the full form take longer than the idle machine could be had.
None of about 155,000 verified answers was wrong in any run, and no write failed.

| Build | Median, ms | Slow seconds of 120 | Nodes' cores | Voters' cores | A node's garbage, MB/s | The host withheld, core-seconds |
|---|---|---|---|---|---|---|
| 179c1c54 | 2.3, 2.2, 2.4 | 66, 53, 96 | 13.5, 13.3, 14.1 | 3.2, 3.2, 3.3 | 19 to 20 | 83, 4, 31 |
| b7f40055 | 1.9, 2.0, 1.9 | None | 11.5, 12.2, 11.4 | 1.3, 1.4, 1.3 | 3.1 | 5, 60, 6 |

**A server's core answers 1.3 times as many checks, where the aim was twice.** The voters and the nodes each gave about half of that. At this size every aim for latency was met in those two minutes, and the 11 cores were not.

## One region at 200 million

No run of version 7 had been made at this size under the cap. All three below are `TUPLES=200000000 CAP=memory SEED=9001 scripts/measure/region.sh`, each straight after its own load. None of about 157,000 verified answers was wrong in any.

| Build | Judged | p50, p99, p99.9, ms | p99 of each minute | Checks failed | Nodes' and voter's cores | The host withheld, core-seconds |
|---|---|---|---|---|---|---|
| fc1d5a7b, alone | From 1 to 6 minutes | 2.7, 85, failed | 11.3, failed, 10, failed, 17.5 | 521,803, or 0.4% | 3.26 and 0.60 | 80 |
| a60bdf85, under `perf` | The first 370 s | 2.4, 7.2, 34 | 4.8, 4.4, 4.3, 4.1, 4.5, 20.6, 10.3 | None | 2.98 and 0.52 | 29, for this run and the next together |
| 179c1c54, beside that | The same | 2.1, 14.7, 59 | 6.9, 6.4, 6.3, 6.3, 17.2, 45, 12.8 | None | 3.37 and 1.04 | |

**The first run's failures are not explained.** It had no `perf` and its report was not kept. The second had the same code on the path of a check, and did not repeat them. Its host was quieter, and it kept history for an hour in place of ten minutes.

**At this size, four cores hold 10 ms only until the merges begin.** The second run's nodes took 2.7 to 2.9 cores for five minutes. Their deltas were then full, and a whole save of the skeleton fell due at about the same time. The nodes took 3.6 cores from then on.
The slow seconds of those minutes were 7 to 10% idle, against 30% in the others. No stall of the port was longer than 34 ms, so this is queueing. Of the 20 points, checks and the port themselves took 7 to 9, and the save took 8 in some of those seconds.

| The limit | What would lift it |
|---|---|
| A cycle of merges rewrites all of a node's 1.6 GB, so its cost follows the node's data. The cap leaves the delta only 222 MB | Fold edits into the lists in memory without writing rows, which [was proposed](merge-cost.md) and not built |
| All nodes follow one log, so they all merge and save in the same minutes | A fifth core for the region, or a second cell, which a real region has anyway |

The largest skeleton took 1,065 to 1,070 MB in all three runs, so pooled memory and wider links cost nothing here. It did not grow under the writes.

### A start under load can fail for good

The first attempt was on an Intel machine that other work had filled. Its nodes needed over four minutes to read their subjects, and the script gave up waiting without a word, and sent the whole load.
Each node then answered 10,000 to 17,000 checks a second of the 100,000 that it was sent. The read got only the governor's least share, the writes' edits piled up beside it, and after about six minutes it no longer fitted and began again. Seven minutes after the load was taken off, the first node had its subjects.
That is [a known fault](bugs/checks-fail-after-a-start.md), but it had not been seen to last. The script now waits, and stops if the wait fails.

## What grows in 24 minutes

**The hour was not run.** The idle machine allows 15 minutes for a run, and the other was too slow for the peak's checks. So this run had all of the writes and 60,000 checks a second, on 20 million tuples, with `HISTORY=5m MEMORY=640MiB SEED=9004`.
It ran once at fc1d5a7b, on eight cores of the busy Intel machine. History expired and the log was trimmed throughout, and none of 179,467 verified answers was wrong.

| MB | After about 10 minutes | After about 24 | Bound |
|---|--:|--:|---|
| A node's skeleton | 169 | 168 | The workload's groups and folders, which do not grow |
| Its lists | 129 | 154 | Their budget. Documents' lists are then read from disk |
| Its copies | 29 | 53 | Their budget |
| Its delta in memory | 86 | 86 | Its budget |
| All of its anonymous memory | 810 | 930 | `--memory`, and the collector's room |
| Its delta's files | 556 to 831 | 507 to 550 | A cycle of merges |
| Its segments and history | 390 | 446 to 487 | None, since the workload creates more than it deletes |
| The voter's keys | 420 | 880 to 955 | A day of them |
| The rest of the voter's disk | 1,170 | 1,150 | `log_tail` |

The nodes took 2.4 to 2.7 cores in minutes 2 to 7, and 2.2 to 2.5 in minutes 19 to 24, so their cost did not grow.
**In minutes 14 and 15, 123,071 checks and about 66,000 writes were refused**, and minutes 12 to 20 were slow. Long tests had filled the other cores then. The generator and the voter got less processor time too, so we take the machine for the cause, but did not show it.

## The workloads

[The manual](../docs/performance.md#other-workloads) has three runs of all thirteen, at fc1d5a7b with seed 9002. Twelve held 10 ms in each, and none of the 39 runs had a wrong answer.
`mesh-linked` missed in all three, and failed 1,208 to 1,931 checks. Each of those began 5 s after a start, so we ran it three more times at a60bdf85, beside the two regions above.

| Run | p99, ms | Checks failed | Where |
|---|---|---|---|
| 30 s, after the first start since the load | 190 | 46,282 | All in the first 12 s from the start of the load |
| 30 s more on that node | 6.4 | None | |
| 90 s, after another start | 8.1 | None after the warm-up | 53,000 in the first second |

**So `mesh-linked` holds once the node is warm, and overloads it for up to 12 s after a start.** [Hubs](many-centres.md) are not saved, and must be earned again by costly searches. That is the likeliest cause, and we did not profile it.

## The README's two commands

From a fresh clone at a1cb207a, on two cores of the Intel machine, the demo passed in 12 s. `go test ./...` passed all 120 packages in 259 s, with its libraries already compiled, while long tests ran on the other cores.

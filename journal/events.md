# One script for failures and routine changes

## The problem

Each kind of failure had been tried by itself, at a seventh of the nodes' top rate. Nothing said whether a user would notice one under a real load.

`scripts/measure/events.sh` runs a control and then each event, back to back, through a proxy, against two cells. An event holds if no check fails, at most two seconds more than the control's have a p99 over 10 ms, and writes never pause for a second.

## The small form

On four cores the proxy shares one with the generator, and three voters share another. At 20,000 checks a second the first of those is 86% busy, and it fell behind whenever anything else ran. So the small form sends 5,000, and shows failures, but not the tail: on a shared machine its control alone had from 0 to 20 of its 20 seconds over 10 ms.
It found that the proxy failed the writes that a lost node held, and [what a warming node did to ordinary clients](warming-nodes.md).

## The half form

One run, on quiet cores, with seed 7561: two cells of two nodes, 10 million relationships, and 200,000 checks and 5,000 writes a second through the proxy. Two such clusters ran side by side and shared the events, with `perf` sampling both.

No check failed, none of 60,000 sampled answers was wrong, and writes paused for 46 ms at most. **The target for slow seconds is not met, or not known.** The controls themselves were over 10 ms, for a reason that was not found: four fifths of their slow checks waited behind no stall of a node or the proxy.
And the judge then took every second for slow, since `//` binds more loosely than `>` in jq. That is mended, but this run's counts are void.

| Event | The worst second's p99, ms |
|---|---|
| The two controls | 18.8 and 20 |
| A node is killed; paused; emptied | 21.9; 21.9; 26.3 |
| A node is added; removed | 25.6; 18.4 |
| The log's leader is killed | 20.6 |
| A rolling restart | 29.4 |
| A new arrow | 28.1 |
| Exports and a backup | 56.3 |
| A group gains and loses all its members | 60 |
| An import of 5 million | 275 |

Nine keyed writes failed when a node went down, probably because [the proxy took a broken connection for a refusal](proxy.md), which is mended. The full form has not been run, and the upgrade only in the small one.

## What an import holds the thread for

A profile of a one-thread node, during an import of 2.5 million beside 10,000 checks a second, gave the longest runs of samples in one function. At that rate, runs of up to 5 ms also come by chance.

| Work | Before, ms | After |
|---|---|---|
| Sorting the keys of the lists that the import touches | 5 runs of 7.5 to 19.5, and up to 38 with no check between | None |
| Sorting one block of staged links | Up to 9.5 | Up to 5 |
| Cutting and compressing a frame for each of several nodes | Up to 5 | Up to 3.5 |
| Compressing one piece of a spill | Up to 6 | Unchanged: up to 7.5 |

The sorts now use `pace.Sort`, and each cut is a step. That was one run each, and its slow seconds hardly moved: 13, and then 12. The 275 ms has not been measured again, and these stalls are too short to explain all of it.

With `DIRECT=1` the same import held, with 2 slow seconds of 50 against the control's none. So in the small form most of its slow seconds come from the core that the proxy shares with the generator. They fall while the proxy passes on the import, and later a Watch of it. The proxy does not pace such streams: try that next.

## The full form

One run on quiet cores, with seed 8702, just after the chart was written: two cells of four nodes, 20 million relationships, and 400,000 checks and 10,000 writes a second through one proxy. The nodes were 36% busy. None of 149,398 sampled answers was wrong.

| Event | Checks failed | The worst second's p99, ms | Writes' pause, ms |
|---|---|---|---|
| The control | None | 26.9 | 30 |
| A node is killed; paused; emptied | None | 27.5; 28.1; 28.8 | 34 |
| A node is added; removed | None | 28.8; 26.9 | 36 |
| A rolling restart | None | 25 | 32 |
| The log's leader is killed | None | 31.9 | 120 |
| A new arrow; a group is rewritten; exports and a backup | None | 41.3; 51.3; 30.6 | 52 |
| **An import of 5 million** | **325,297, in two seconds** | Failed | 631 |

Every second was over 10 ms, so the run says nothing of slow seconds. From 15 to 38 writes failed in each of the first four periods, the control included, and we did not find out why.

### The control was measuring the generator

These are single runs of 6 s on the same cluster, at the same rate.

| Checks go | p50, ms | p99 |
|---|---|---|
| Through one proxy on six cores | 6.4 | 23.1 |
| The same, with the writes sent to the nodes | 5.9 | 22.5 |
| Through six proxies of one core (e012f0d6, taken out in 63649b8a) | 7.7 | 23.8 |
| Through the Go client | 1.7 | 3.0 |

We had suspected the proxy, but by its own clock a check took 1.1 ms on average. A generator's process has one thread, and its sender slept in the kernel without giving that up. So replies were read only when Go's monitor stepped in, after 10 to 20 ms. Its report of lateness covers only the sending.
The sender now sleeps in the poller (f745c295). At 100,000 checks a second on a busy machine, in one run each, p99 fell from 15.0 ms to 4.3, and the generator took 0.86 cores in place of 0.54.
**Every earlier latency of the ordinary client under `--processes` may include that wait**, the half form's among them.

### The import's commit

The skeleton needs about 100 ms of processor time to commit 5 million rows that it has read ahead. It took far longer, for two reasons.

- Checks with fresh tokens, a tenth of all, walked lists meanwhile. That took the processor from the commit, and so brought more walks. They now wait for it.
- The node removed the import's spill just then. `RemoveAll` was the one removal that kept the only processor, for about 8 ms a file, and the node was idle for two fifths of the commit.

| Code | Full form: checks failed | Its commits, ms | Two nodes at 80,000 checks a second on a busy machine: commits, ms |
|---|---|---|---|
| Before | 325,297 | Not recorded | 496, at half that rate |
| Checks wait (018bcb67) | 79,597, through six proxies | 401 to 784 | 315 and 425 |
| They fetch no list first, and the removal yields (ef5b3fbe) | **Not run** | Not run | 152 and 217 |

Each figure is from one run. The proxy refuses checks once a node's queue has grown for 250 ms, so the last row may fail none, but that has not been shown. A commit still takes time in proportion to the import. Only an overlay for the inner links would end that.

### The small form again

One run at 92a7e977, with seed 8706, on four cores of a busy machine. No check failed, none of 149,511 answers was wrong, and writes paused for 115 ms at most. The control had 2 slow seconds of 20.
Nine events held. The import missed, with 6 slow seconds of 50 and a worst p99 of 45 ms. So did the exports, with 19 of 25 and 85 ms, though other work had begun to fill the machine by then.

## The full form again

One run at fc1d5a7b, with seed 9003, on 32 quiet AMD EPYC cores. It had the mended generator and both fixes of the import's commit. None of 150,139 sampled answers was wrong, and [the manual](../docs/performance.md#failures-and-routine-changes) has its table.

- **The control held for the first time**, with no slow second, and so did all seven failures and restarts.
- **The import still failed 131,930 checks**, a third of a second's worth. That is fewer than the 325,297 before the fixes, and more than the 79,597 after the first, which ran through six proxies. So the second fix has no gain that this shows. The commit's time follows the import's size, and only an overlay for the inner links would end that.
- The new arrow, the group and the exports failed nothing, but had 13, 9 and 20 slow seconds where two are allowed. They ran after the import, and were not profiled.
- From 15 to 32 writes failed in each of the first four periods again, the control included, and none later. Those are the periods on either side of the kill, the pause and the emptying. A write is counted in the second in which it was due, and an event begins at its period's first instant, so the writes that a lost node held fall in both. In a small run with only a pause, the control's three failures were all in its last second.

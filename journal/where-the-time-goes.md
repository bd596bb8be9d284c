# Where the time goes at the peak

## The questions

These were written before any machine was started. One machine cannot answer them: it holds neither 40 nodes of 200 million tuples nor twelve minutes of their writes, and its packets never leave the kernel.
The last run of [five regions on real machines](peak-on-real-machines.md) was of an earlier version, and lasted five minutes, which is before the first merge.

1. Does b3cafb46 answer the whole peak for twelve minutes under the cap, through proxies and then directly, with no failed check and no wrong answer? How far above its floor is each?
2. How does each machine's time divide into computing, the kernel, the disk, its host and idleness? Which functions of a node, a voter and a proxy take the computing?
3. Which machines are last to load, to warm up and to answer, and why?
4. Does any check fail when a node, the leader or a whole region is killed under that load, with full deltas? How long does the region take to come back?

The smallest cluster that answers them is the headline's own: five regions, each of a voter and two cells of four nodes, with four generators, and one machine to verify.

## The answers

**The whole peak ran for twelve minutes each way, with no failed write and no wrong answer among those verified. It was not a clean run: 10 ms was missed, 2,194 checks failed through proxies, and 277,148 directly.**
Every one of those failures was on a machine whose host was withholding its cores. No check failed when a node, the leader or a region was killed. After every process was killed, checks failed for 17 s beyond the start.

This is the full size: 40 nodes and 5 voters on four cores each, and 20 generators on eight, with the benchmark's delays between regions. The machines are virtual, share their hosts, and send every packet through a tunnel on their own cores.
The data is 200 million tuples from seed 84117, which nothing was tuned to. The kernel capped each node at 2,627 MB, which is the benchmark's cap for 209 million. We estimate 208 million at the first run's end, and 222 at the last's.
We started 15 spare machines, and before the load dropped each region's two servers and one generator that had lost most to their hosts in a short probe, 2.4 to 32%. That did little good: the worst generator of the first run had lost 2.5% in the probe, and the worst node of the second 1.7%.

There were four runs of `scripts/measure/machines.sh`, one after another on the same data, with the shipped build of b3cafb46. Each offered 2 million checks and 20,000 keyed writes a second, with the first four scenarios. Each ran once, and all are here. They cost 230 core-hours.

| Run | Seconds | Checks' p50, p99, p99.9, ms | The floor's p50, p99 | Checks failed | Writes failed | Answers verified |
|---|--:|---|---|--:|--:|--:|
| Through proxies | 720 | 3.9, 30, 56 | 1.8, 21 | 2,194 of 1.44 billion | 0 | 153,894 |
| Its last six minutes, with merges | 360 | 3.9, 33, 59 | The same | 1,356 | 0 | |
| Directly, with merges throughout | 720 | 7.5, 49, 165 | 4.5, 19 | 277,148, or 0.019% | 0 | 178,732 |
| A node, the leader and a region are killed | 150 | 4.2, 80, 125 | Not run | 0 | 2,200 | 150,790 |
| Every process is killed | 80 | 4.9, failed | Not run | 43.7 million | 350,429 | 111,573 |

No answer was wrong or undecided. In the two long runs the log had been trimmed before the verifier read it, so a commit that no generator knew of would have shown only through an answer or a tuple that was read back.
The generators were 4.3 and 2.0 ms late at p99, so by the benchmark's rule those runs partly measure them. Each floor is the 30 s after its run.

## The table

Times are in seconds from the phase's beginning. A phase at a fixed rate ends everywhere at once, so its rows rank the 20 generators by their p99. The shares are of the median node's four cores, over the whole phase, or through proxies its last six minutes.

| Phase | Took | The limit | Half, 90% and the last machine | Computing, kernel, disk, stolen, idle, % | Why the last were last |
|---|---|---|---|---|---|
| An empty start | 3.9 | About 0.5 | 2.3, 2.5, 3.9 | Too short to sample | The last four lag by 300 ms on purpose |
| The load: sending rows | 35 | 17 | 26, 31, 33 | 16, 31, 2, 2, 47 | One of the last four lost 24% to its host. We do not know about the others |
| Sorting them | 31 | Not counted | 21, 27, 31 | 48, 8, 0, 0, 42 | The last lost 17% to its host, and all waited for it |
| From there to the commit | 16 | Not counted | All at once | 1, 2, 0, 0, 98 | **Four nodes in the committer's region worked, and 36 waited.** We take that for the import's validation |
| The scenarios' rows, while skeletons are read | 73 | Not counted | 67, 72, 73, to within 5 | 45, 15, 1, 1, 36 | Nothing stands out |
| The peak through proxies | p50 3.9 ms, p99 30. The nodes' processes took 25 cores | 1.8 ms, 21 ms and 5.2 cores | p99 of 13, 26, 59 ms | 12, 19, 0, 5, 62 | The last three generators lost 20, 20 and 37% to their hosts |
| The peak directly | p50 7.5 ms, p99 49, and 44 cores | 4.5 ms, 19 ms and 5.2 cores | p99 of 44, 110, 113 ms | 23, 40, 0, 4, 30 | The last four share one node, which lost over half of its time for four minutes |
| A start of everything, under the peak | 17 until checks were answered | About 3 | Warm after 23, 25, 29, to within 5 | 52, 19, 1, 1, 25 | The last had the oldest saved skeleton. All [waited for the voters, and read their lists twice](#every-process-is-killed) |

**How the limits were counted.**

- *Latency* is the floor: a bare echo between the same machines, with the same packets.
- *Cores* are 1.6 µs for each check, and 2.5 µs for each write on each of the 40 nodes. Those costs come from throwaway programs that do only the evaluation, the parsing and the insertion. They leave out the kernel's packets, merges and the voters.
- *Sending rows* is the 3.0 GB that a node received, at the 176 MB/s that the median node reached in its best three seconds. The whole load took 81 s to its commit, and nodes were ready 156 s after their start. Their processes used 65 s' worth of their four cores in that time.
- *A start* is an election, which takes about 0.5 s, and with data also the 2.4 s in which the median node read its saved skeleton.

So the median is 2.2 times its limit through proxies and 1.7 directly, p99 is 1.4 and 2.5 times, and the nodes' cores are 4.8 and 8.5 times.

## Where a machine's time goes

These are cores, from each kernel's own counters. Each entry is the least, the median and the most. The columns for proxies are of the last six minutes.

| | A node's 4, through proxies | A node's 4, directly | A voter's 4 | A generator's 8, with its proxy | A generator's 8, directly |
|---|---|---|---|---|---|
| Computing | 0.34, 0.49, 0.66 | 0.77, 0.93, 1.12 | 0.19, 0.20, 0.51 | 0.70, 0.90, 1.27 | 0.57, 0.65, 0.80 |
| In the kernel, mostly sending and receiving | 0.58, 0.77, 0.96 | 1.28, 1.59, 1.70 | 0.40, 0.41, 0.82 | 1.15, 1.48, 1.67 | 1.47, 1.69, 1.88 |
| Waiting for the disk | 0.01, 0.01, 0.02 | 0.00, 0.00, 0.01 | 0.01, 0.02, 0.03 | 0 | 0 |
| Stolen by the host | 0.04, 0.18, 1.42 | 0.06, 0.16, 1.12 | 0.05, 0.13, 1.70 | 0.05, 0.46, 4.14 | 0.05, 0.41, 1.21 |
| Idle | 1.62, 2.46, 2.81 | 0.69, 1.18, 1.39 | 1.43, 3.23, 3.29 | 1.92, 5.02, 5.54 | 4.03, 4.85, 5.42 |
| Pemba's own process: computing, and in the kernel (medians) | 0.45 and 0.17 | 0.80 and 0.31 | 0.21 and 0.15. The leader took 0.47 and 0.30 | 0.49 and 0.23 | |
| Packets a second, in and out (medians) | 4,700 and 4,200 | 47,000 and 18,000 | 1,600 and 2,100 | 8,100 and 8,900 | 22,000 and 81,000 |

Half of a node's busy time, or more, is outside its process, in the machine's tunnel and agent. The servers' whole machines were busy for 53 cores through proxies, and the proxies took 15 more. Directly they were busy for 104.
That is 37,000 checks for each busy core, or 29,000 with the proxies, and 19,000 directly. For each of the 180 cores rented it is 11,000.

A packet from a proxy carried 15 checks, 3.5% of checks were sent twice, and fewer than one in 10,000 took a round. Directly, 26% took one round, and hardly any took more.
Merges began in the sixth minute. From then on a node read 13 MB/s from its disk and wrote 8, and its process took about 0.1 cores more.

### Inside the processes

These are CPU profiles of the ninth minute, of five nodes, the five voters and five proxies. Each sample counts once, under the first row that its stack matches. Shares are in percent.

| A node | Through proxies, 0.57 cores | Directly, 1.11 cores |
|---|--:|--:|
| Evaluating checks | 31 | 22 |
| Merges | 12 | 7 |
| Fetching lists from peers, and serving theirs | 0 | 20 |
| Following the log, and other work of the store | 14 | 10 |
| System calls on clients' sockets | 12 | 8 |
| The rest of the port: parsing, admitting and answering | 19 | 24 |
| Go's scheduler | 8 | 5 |
| The collector | 0.1 | 0.2 |
| Other | 5 | 5 |

Evaluation is 3.4 µs a check, where its limit is 0.7. `prefetch.each` and `skeleton.loadEntries`, which wait for memory, each take 6% of the node through proxies. Outside the kernel, no other function takes over 2% by itself.

| A voter | The leader, 0.68 cores | A follower, 0.29 cores | | A proxy | 0.70 cores |
|---|--:|--:|---|---|--:|
| Looking up idempotency keys | 18 | 24 | | System calls on the application's sockets | 15 |
| Sending | 11 | 17 | | The same on the nodes' | 12 |
| Receiving | 6 | 6 | | Gathering a check | 19 |
| Other calls to the disk | 7 | 10 | | Taking replies | 14 |
| The rest of the log's loop | 24 | 13 | | The rest of the port | 16 |
| Go's scheduler | 12 | 9 | | Go's scheduler | 7 |
| Other | 22 | 21 | | Other | 18 |

Half of a follower's time on keys is in system calls, which read the index's files.

## Single requests

| p50, p99 and the floor's p99, ms | asia-east | eu-north | eu-west | us-east | us-west |
|---|---|---|---|---|---|
| Through proxies | 4.1, 19, 11 | 3.9, 45, 33 | 3.7, 15, 6.3 | 3.8, 10, 6.1 | 3.9, 28, 7.8 |
| Directly | 7.5, 31, 21 | 7.5, 110, 14 | 7.7, 49, 15 | 7.0, 28, 13 | 7.8, 44, 27 |

| p50 and p99, ms | No token | An old token | A fresh token | `new-enemy` | Writes |
|---|---|---|---|---|---|
| Through proxies | 3.9, 30 | 3.9, 30 | 3.9, 30 | 3.9, 34 | 370, 760 |
| Directly | 7.5, 49 | 7.5, 49 | 8.1, 53 | 11, 64 | 380, 740 |

A write's time includes the generator's trip to a region chosen at random, and one node in eight lags by 300 ms. By the table of delays alone, its median would be about 270 ms and its slowest 675.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Through proxies, p50 | 3.8 | 3.8 | 4.1 | 3.9 | 3.8 | 3.7 | 3.8 | 3.8 | 4.0 | 4.1 | 4.0 | 4.3 |
| p99 | 36 | 19 | 18 | 13 | 31 | 32 | 33 | 27 | 34 | 37 | 29 | 35 |
| p99 in us-east, the best region | 12 | 13 | 10 | 10 | 9.2 | 9.1 | 8.1 | 8.3 | 8.9 | 9.2 | 11 | 11 |
| p99 in eu-north, the worst | 11 | 9.4 | 23 | 14 | 45 | 45 | 48 | 46 | 50 | 55 | 46 | 51 |
| Stolen from one generator there, % | 2 | 1 | 19 | 10 | 47 | 59 | 59 | 36 | 58 | 59 | 37 | 60 |
| Checks failed | 838 | 0 | 0 | 0 | 0 | 0 | 0 | 1,356 | 0 | 0 | 0 | 0 |
| Directly, p50 | 8.6 | 8.1 | 7.7 | 8.0 | 7.5 | 7.3 | 7.3 | 7.5 | 7.2 | 7.0 | 7.0 | 7.3 |
| p99 | 65 | 78 | 90 | 88 | 60 | 36 | 36 | 36 | 41 | 32 | 34 | 34 |
| p99 in eu-north, the worst | 133 | 155 | 225 | 210 | 105 | 44 | 50 | 27 | 26 | 26 | 34 | 34 |
| Stolen from one node there, % | 53 | 56 | 60 | 58 | 36 | 26 | 34 | 6 | 1 | 1 | 2 | 3 |
| Checks failed | 12,923 | 40,276 | 105,675 | 85,954 | 25,553 | 0 | 448 | 2,578 | 814 | 0 | 1,349 | 1,578 |

**Through proxies, the tail follows the caller's own host.** Each of the 20 generators has twelve minutes, and these are all 240:

| Stolen from the generator in that minute | Minutes | Their median p50 and p99, ms | Held 10 ms |
|---|--:|---|--:|
| Under 1% | 27 | 3.1, 8.0 | 20 |
| 1 to 3% | 70 | 3.4, 9.2 | 48 |
| 3 to 10% | 87 | 3.8, 11 | 34 |
| 10 to 20% | 35 | 4.8, 20 | 0 |
| More | 21 | 7.7, 35 | 0 |

The middle generator's median was 3.7 ms. A message's trip to a node and back took 2.5 on average, of which the floor explains 1.8 and the node's work 0.16. The proxy added 0.4 between its read and the answer, and about 0.8 is left for its ticks and the caller.

**Directly, the tail follows the worst node of the region**, since an ordinary client cannot go round it. But no generator held 10 ms in any minute, and the best had 21. A check spent 2 ms inside a node on average, because a quarter of them wait there for a peer.

## Why checks failed

| Run | Checks | Cause, as far as the counters show it |
|---|--:|---|
| Through proxies | 838 and 1,356 | Two proxies refused them, in two and three seconds in which their hosts withheld five of their eight cores. No node refused any, and none was resent. We take it for the proxy's rule on checks that it reads too late. It logs nothing |
| Directly | 244,979 | One node refused them, while its host withheld 40 to 65% of its time. The region's other seven each had over a core idle. **It never sent its clients to them** |
| Directly | 29,242 | Four other nodes refused them, in bursts of a few seconds in which they lost 42 to 55% |
| Directly | 2,927 | Two more refused them, in four seconds in which they lost 17 to 33% |
| Every process is killed | 43.7 million | No node was running for 5 s, and none was warm for 17 more. All were refused but 224,658, which passed their deadline |

## Faults

These were made through proxies after 24 minutes of writes, with SIGKILL.

| Fault | Checks | Writes |
|---|---|---|
| A node, started again 7 s later | None failed, and its region's p99 stayed at 11 to 17 ms. Its skeleton was back 13 s after its start, from a copy that was 6 million revisions old | The 216 that it held failed |
| The leader, started again 7 s later | None failed. **Fresh tokens had a p99 of 880, 1,200 and 680 ms in three seconds** | A new leader took 0.7 s, and the first write 1.3. **The median was 3.2, 2.8, 2.2 and 1.3 s in four seconds, and a node refused 228** |
| us-east, which no longer led, started again 15 s later | None failed. Its clients moved at once, with a p99 of 270 ms in that second, and then had a median of 76. They were home 17 to 20 s after the start | The 1,756 that its nodes held failed. The others went on |

**The leader's death was worse than [last time](peak-on-real-machines.md#faults), when fresh tokens took 66 ms for a second.** The new leader was in eu-west. The slow checks were nearly all in us-west and asia-east, which are farthest from it. For three seconds the voter of asia-east received 1.2 MB/s, where 3.2 is usual.
That is as long as [a new leader's paced start](voter-failover.md#the-new-leaders-links-are-cold), which was tuned at 2 MB/s, so we suspect it. We did not test that. The node that refused writes was a lagging one, in eu-north, four seconds after the kill.

While us-east was dead, only about half of its checks went to us-west, which is nearest and had room. The rest went to eu-west and eu-north, so their p99 was 112 ms where it might have been about 75.

### Every process is killed

All 45 servers were killed under the peak, and started 5 s later.

| Seconds after the start | Half, 90% and the last of the 40 nodes |
|---|---|
| It listens | 1.9, 2.7, 3.3 |
| The log has a leader | 6.8 |
| It follows the log | 8.0, 9.9, 11.1 |
| Writes are acknowledged | 11.5 |
| Its skeleton is restored | 12.2, 14.3, 16.0 |
| The proxies find a node that serves | 17 |

Three waits follow one another. The voters take 6.8 s to recover. Then each node brings its saved skeleton up to date, from 1.5 to 5.4 million revisions back, which takes 4 s. Then it reads its lists for 5 s.
**It had already read them once:** in the nodes that we looked at, 250 MB of lists were in memory while they waited, and under 30 MB just after the skeleton was restored. Writes waited 4.7 s beyond the election, which fits the 10 s for which a warming node withholds new connections.

## What to do next

The machines mostly waited, and the tail belongs to the hosts. So less computing would save cores, and would hardly move p99 here. In the order of what they cost in these runs:

1. A starved node should send direct clients elsewhere. One such node caused 88% of that run's failures, and about doubled its p99 for five minutes.
2. A start should keep the lists that it has read, and catch its skeleton up without waiting for a leader.
3. Find why the far regions trail a new leader.
4. Direct clients pay for packets: the tunnel and the agent take more of a node than Pemba does, and a fifth of Pemba's part is fetching from peers.
5. Through proxies no part of a node is large. The proxies take 15 cores beside the nodes' 25, and evaluation is five times its limit.
6. A load should spread the 16 s before its commit over more than one cell.

Nothing inside Pemba can mend a caller whose own machine is stopped. Whether 10 ms holds on hosts that steal nothing is still open: 20 of the 27 quietest minutes held it, and their nodes' hosts were not all quiet.

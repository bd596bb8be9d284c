# Where the time goes, on version 8's last code

## The questions

These were written before any machine was started. [The last run](where-the-time-goes-again.md) came before many fixes, some on a check's path, and its hosts withheld much of their time. One machine holds neither 40 nodes of 200 million tuples nor twelve minutes of their writes.

1. With the worst hosts replaced, does the last code answer the whole peak for twelve minutes under the cap, through proxies and directly, with no failed check and no wrong answer?
2. Where does the time go, and which machines are last?
3. Does a check fail, or is an acknowledged write lost, when a node, the leader or a region is killed under that load?

The smallest cluster that answers them is still the headline's own, of 65 machines and one to verify. Spares are held only until every host has been measured.

A fourth came from the direct run, in which every node sent its clients away: do fewer checks fail on the same machines if none does?
**We did not answer that one.** Its time went to repeating the faults.

## The answers

**Through proxies the whole peak ran for twelve minutes with no failed check, for the first time on real machines. It missed 10 ms, with a p99 of 13.4. Directly, 0.2% of checks failed, which is ten times as many as in version 7.**
No verified answer was wrong, and no write failed without a fault. When a node, the leader and a region were killed, 617 checks failed in one run and none in another.

The build was the shipped one, with its profile, from shortly before the end of version 8. It lacks a few later fixes to leases, to writes' scans, to token files and to merges. The seed was 84733. The machines, the cap of 2,627 MB and the method are those of [the first run](where-the-time-goes.md).
Each run is single, and all are here, in their order. They took 278 core-hours.

We started 25 spare machines, and gave all 90 the packets of the direct run for 30 s. The median server lost 5.4% to its host, and the median generator 7.7%. We then dropped each region's worst three servers and two generators, which had lost 8 to 62%. The worst that we kept had lost 17%.
**Only 14 of the 25 had lost three times the median,** which is the benchmark's rule for replacing one. So these hosts were chosen more strictly than it allows, and the runs do not compare versions.

| Run | Seconds | Checks' p50, p99, p99.9, ms | The floor's p50, p99 | Checks failed | Writes failed | Answers verified |
|---|--:|---|---|--:|--:|--:|
| Through proxies | 720 | 3.75, 13.4, 28 | 1.8, 7.3 | 0 of 1.44 billion | 0 | 154,000 |
| Directly | 720 | 8.0, 51, failed | 4.8, 22.5 | **2,901,993, or 0.20%** | 0 | 179,753 |
| A node, the leader and a region are killed | 140 | Not summed | Not run | 617 | Not summed | None: [two records are missing](#a-watch-on-a-lagging-node) |
| The same again | 100 | 4.6, 83, 115 | Not run | 0 | 1,619 | 150,713 |

The generators were 1.5 and 1.7 ms late at p99 in the long runs, so by the benchmark's rule those partly measure them. Each floor is the 25 s after its run.

## The table

The limits are [counted as before](where-the-time-goes.md#the-table). Shares are the medians of the nodes' four cores, until 90% had finished, or over the whole run. The peak's rows rank the 20 generators by their p99.

| Phase | Took | The limit | Half, 90% and the last machine | Computing, kernel, disk, stolen, idle, % | Why the last were last |
|---|---|---|---|---|---|
| The load: receiving rows | 39 s | 17 s | 32, 34, 35 s, for 98% of their bytes | 17, 29, 2, 2, 49 | Nothing stands out |
| Sorting them | 37 s | Not counted | 21, 26, 37 s | 59, 8, 1, 0, 31 | Slower machines. The last four lost only 1 to 8% to their hosts, but needed 286 to 404 s of CPU for the whole load, against a median of 245 |
| From there to the commit | 10 s | Not counted | All at once | 11, 5, 0, 0, 82 | One region validates, and the others wait |
| The scenarios' rows, until every node is warm and idle | 86 s | Not counted | 63, 72, 86 s | 37, 12, 1, 0, 50, with the row above | The last three were among those four |
| The peak through proxies | p50 3.75 ms, p99 13.4. The nodes' processes took 26 cores | 1.8 ms, 7.3 ms and 5.2 cores | p99 of 10, 18, 26 ms | 13, 17, 0, 3, 66 | The last three generators lost the most to their hosts: 11, 14 and 16% |
| The peak directly | p50 8.0 ms, p99 51, and 49 cores | 4.8 ms, 22.5 ms and 5.2 cores | p99 of 39, 175, 180 ms | 27, 39, 0, 3, 30 | The last four share the slowest node, which also lost up to 40% in a minute |

So the median is 2.1 times its limit through proxies and 1.6 directly, p99 is 1.8 and 2.3 times, and the nodes' cores are 4.9 and 9.4 times.
The servers' whole machines were busy for 53 cores through proxies, and the proxies took 16.5 more. Directly they were busy for 106. That is 38,000 checks for each busy core, or 29,000 with the proxies, and 19,000 directly.
A packet from a proxy carried 18 checks, and 2.6% of checks were sent twice. Hardly any took a round through proxies, and 26% took one directly.

| All 40 nodes' profiles, for 30 s, % | Through proxies, in the ninth minute | Directly, in the fourth |
|---|--:|--:|
| Evaluating checks | 32 | 25 |
| The port: parsing, admitting and answering | 20 | 23 |
| Fetching from peers, serving them, and the links between servers | 2 | 21 |
| Following the log, saves, and other work of the store | 17 | 11 |
| Merges | 11 | 7 |
| System calls on clients' sockets | 10 | 8 |
| Go's scheduler | 7 | 5 |
| Other | 1 | 1 |

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Through proxies, p99 | 15 | 13 | 12 | 14 | 13 | 14 | 16 | 15 | 9.8 | 9.4 | 13 | 14 |
| Directly, p99 | 40 | 49 | 71 | 48 | 41 | 43 | 43 | 50 | 48 | 48 | 49 | 135 |
| Directly, thousands failed | 105 | 161 | 375 | 149 | 99 | 123 | 136 | 203 | 200 | 170 | 250 | 931 |

| p99 and the floor's, ms | asia-east | eu-north | eu-west | us-east | us-west |
|---|---|---|---|---|---|
| Through proxies | 11, 7.7 | 12, 4.9 | 10.3, 12 | 12, 5.2 | 18, 6.7 |
| Directly | 38, 17 | 33, 18 | 40, 22 | 175, 39 | 43, 18 |

Through proxies every class of token had a p99 of 13 to 14 ms, and the worst second had 74. Writes took 380 ms, and 760 at p99.
Eight generators were under 10 ms for the whole run, and each of them lost under 3.5% to its host. Of the 240 minutes of single proxies, 173 of the 203 that lost under 10% held 10 ms from the proxy to the node and back, and 7 of the other 37 did.

## Why direct checks failed

The nodes' own counters of refusals account for all of them.

| Refused | Where | What the counters show |
|--:|---|---|
| 2,207,052 | One node of us-east | It was the slowest machine of the load, and lost 16% to its host, or 40% in its worst minute. It took 1.5 cores for 34,000 checks a second, where a neighbour took 1.2 for 57,000 |
| 604,900 | Six other nodes | Their worst bursts came while they lost 11 to 62% |
| About 100,000 | 19 others | Short bursts, many while they lost under 10%. We do not know why |

**A lead: healthy nodes send their clients away too.** Each of the 40 logged [that it could not keep up](bugs/starved-node-keeps-its-clients.md) in 4 to 11 of the twelve minutes, even those that lost 1%. The line is logged at most once a minute. Nodes answered 30,000 to 59,000 checks a second, where an even share is 50,000.
So the slow nodes did shed load, but not enough, and what any node sheds lands on the others. The checks of `new-enemy`, which must ask one given node, had a p99 of 1,640 ms, against 64 in version 7. That is about the 2 s for which a node keeps clients away.
Version 7 had no such rule, and failed 0.019% beside a node that lost over half of its time. **We suspect that the rule does more harm than good at this load, and have not shown it.** The test is this run with `relief.run` moving nobody.

## Faults

These were made with SIGKILL through proxies, after 24 minutes of writes. The table is of the second run, in which all 2,224,523 acknowledged writes were found in the log. So were the 2,731,432 of the first run's 18 records.

| Fault | Checks | Writes |
|---|---|---|
| A node, started again 7 s later | None failed. It took clients 9 s after its start | The 130 that it held failed |
| The leader, started again 7 s later | None failed, and fresh tokens were no slower | None failed. There was a leader after 0.5 s, and the median was 0.9 s for one second |
| us-east, which led by then, started again 15 s later | None failed. Its clients moved at once, and had a median of 77 ms. They were home 10 s after the start | The 1,489 that its nodes held failed. The median was 1.2 and 0.9 s in two seconds |

**In the first run, two proxies of us-east returned `UNAVAILABLE` for 599 and 18 checks,** within about 6 s of that region's start. One was losing up to 29% to its host, and the other under 5%. We do not know the cause.

### A Watch on a lagging node

After a run with failed writes, each generator reads the run's log through Watch, from one node of its region. In the first run eighteen took under 40 s. Two were still reading after 220 s, when we ended them, so the run could not be verified.
By the order of their lists, those two and no others asked a node that lags by 300 ms on purpose. We then read the same stretch from such a node and from its neighbour, for 15 s: the lagging one sent a steady 2.3 MB a second, and the neighbour reached 20.
So a Watch that is behind seems to be bound by its node's round trip to the voter. We did not find out whether it would ever catch up at the peak. For the second run we reordered the lists, so that no generator read from such a node.

## What stands in the way

Through proxies the machines are two thirds idle, and the tail follows what the callers' hosts withhold. The floor alone takes 7.3 of the 10 ms. Directly, the floor is over twice the target, the kernel takes more of a node than Pemba does, and one slow node sets its region's tail.

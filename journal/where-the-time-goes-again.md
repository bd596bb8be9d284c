# Where the time goes, after version 8's work on speed

This repeats [the first run](where-the-time-goes.md), with its questions, its 65 machines and its method. It also asks how soon a restart of everything and a refill now end.

**The steady state is no better, and these runs were worse: through proxies p99 was 48 ms, and 30,963 checks failed. Recovery is much quicker: checks came back 8 s after a restart of everything, from 17, and an emptied node was refilled in 23 s, from 195.**
The hosts withheld about twice as much as last time, and we replaced none. So the latencies do not compare the versions. [Side by side on quiet cores](twice-the-peak.md) we could not tell them apart.

The build was version 8 with all of that day's work on speed, before four last fixes that do not concern this load. The seed was 84419. Each run is single, and all are here. They took 150 core-hours.

| Run | Seconds | Checks' p50, p99, p99.9, ms | The floor's p50, p99 | Checks failed | Writes failed | Answers verified |
|---|--:|---|---|--:|--:|--:|
| Through proxies | 720 | 5.0, 48, 120 | 3.1, 26 | 30,963 of 1.44 billion | 0 | 153,271 |
| A node is emptied, and later the leader is killed | 75 | 5.6, 58, 108 | Not run | 1,341 | 233 | 150,174 |
| Every process is killed | 40 | 12, failed | Not run | 26.2 million | 252,044 | 106,187 |
| Directly, 100 s after that restart | 60 | 12, failed | 5.8, 71 | **2.7 million, or 2.2%** | 0 | 149,757 |

No answer was wrong or undecided. The generators were 8.6 ms late at p99 in the first run, and 43 in the last.

## The table

The limits are counted as before. Shares are of the median node's four cores, in the last six minutes.

| Phase | Took | The limit | Half, 90% and the last machine | Computing, kernel, disk, stolen, idle, % | Why the last were last |
|---|---|---|---|---|---|
| The load: sending rows | 44 s | 17 s | Not recorded | Not summed | We do not know |
| Sorting them | 39 s | Not counted | 23, 31, 39 s | Not summed | We do not know |
| From there to the commit | About 12 s, from 16 | Not counted | All at once | Not summed | One region validates |
| Until every node is warm and idle | 112 s more | Not counted | 73, 102, 112 s | Not summed | We do not know |
| The peak through proxies | p50 5.0 ms, p99 48. The nodes' processes took 31 cores | 3.1 ms, 26 ms and 5.2 cores | p99 of 20, 85, 120 ms | 16, 20, 0, 9, 54 | The last three generators lost 56 to 60% to their hosts in their worst minutes |
| A start of everything, under the peak | 8 s until checks were answered | About 3 s | Took clients after 10, 18 and over 30 s | Not summed | The last three to restore their skeletons lost 33 to 64% in the next run |

So the median is 1.6 times its limit, p99 1.8 times, and the nodes' cores 6 times. The median is 1.95 ms above the floor's, where the aim was 1.5 and the first run had 2.1.

| All 40 nodes' profiles, in the ninth minute | % | In the first run |
|---|--:|--:|
| Evaluating checks | 32 | 31 |
| Following the log, saves, and other work of the store | 19 | 14 |
| The port: parsing, admitting and answering | 17 | 19 |
| Merges | 11 | 12 |
| System calls on clients' sockets | 11 | 12 |
| Go's scheduler | 9 | 8 |
| Other | 2 | 5 |

The rules that sort the samples were written again, so small differences mean nothing. The servers' machines were busy for 60 cores, and the proxies took 19.
A packet from a proxy carried 17 checks, against 15. [Sending each batch to one cell](fewer-packets.md) had doubled that on one machine, so it seems mostly not to have applied here. We did not find why.

## Why checks failed

- **Through proxies,** all were refusals at four generators, each of which lost 36 to 60% to its host in some minute. The other sixteen failed none. So [a proxy that is stopped again and again](bugs/starved-proxy-refuses.md) still refuses.
- **Directly,** seven nodes refused nearly all of them. The four that we looked at lost 33 to 64% to their hosts. **[Sending clients away](bugs/starved-node-keeps-its-clients.md) did not save them**, though it did on one machine. Their logs show that they did send them away. A node takes its clients back every 2 s, and two or three nodes of a region were starved at once. We did not test which of those matters.

## Faults

| Fault | Outcome | In the first run, or at b3cafb46 |
|---|---|---|
| A node is emptied | It had a peer's skeleton after 13 s, and all its slots after 23. Its folder had held 3.7 GB. No check failed in its region | 195 s for 3 GB |
| The leader is killed | No check or write failed. Fresh tokens' p99 stayed under 60 ms, and the median write took 0.9 s for one second | About 1 s for three seconds, and 228 writes refused |
| Every process is killed | All checks failed until 7 s after the start, three quarters in the next second, and a fifth in the one after. Writes went on after 7 s | 17 s, and 12 |

Our plain copy beside the refill came from a starved machine, and reached only 30 MB a second, so it is no yardstick. The first run's nodes received up to 176.

After the restart one region, us-west, went on failing about 3% of its checks. It had failed 5% before the kill, and two of its nodes were starved. The other four regions failed 109 checks in all from 9 s on.

| Seconds after the start | Half, 90% and the last | In the first run |
|---|---|---|
| A node listens | 2.0, 3.8, 5.5 | 1.9, 2.7, 3.3 |
| The log has a leader | 3.9 | 6.8 |
| The log has vouched for a node's disk | 4.6, 6.0, 6.8 | It followed the log after 8.0, 9.9, 11.1 |
| Its skeleton is restored | 7.3, 15.5, 32 | 12.2, 14.3, 16.0 |

## What stands in the way

The machines still mostly wait, and the tail is still the hosts'. Through proxies, the five generators that lost under 5% had a p99 of 12 to 19 ms, and the floor itself had 26.
Nothing in a node is large enough to halve its cost alone. [The evaluator](evaluator-at-twice-the-peak.md) keeps over half of its time with no walk at all, and [every block of the data changes](upkeep.md) in each cycle of merges.

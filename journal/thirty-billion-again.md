# The second run at 30 billion

## The questions

These were written before any machine was started. The data takes 870 GB, so no one machine can answer them, and [the rehearsal](quarter-rehearsal.md) at a quarter of the size had narrower halos and more checks in each packet.

1. Does one cell load 30 billion relationships, and then answer 400,000 checks a second beside 20,000 writes for ten minutes, with the four scenarios and none failed? [The first run](thirty-billion.md#30-billion) failed 1%.
2. Is p99 within 1.5 times the floor's? Where does a node's time go, with saves of its halo and merges running?
3. When a node is killed under that load, how soon does it answer again, and do checks stop failing while it restores its halo?

The smallest cluster that answers them is the rehearsal's estimate: 128 nodes, a voter and 24 generators on four cores each, and eight cores to verify.

## The answers

**The cell answered 400,000 checks and 20,000 writes a second for ten minutes, with a p99 of 1.27 times the floor's and no wrong answer. It was not a clean run: 6,118 of 240 million checks failed, and an earlier run failed 2.6 million.**
That earlier run found [a fault that only this width shows](bugs/tree-collapses-onto-voter.md). We mended it at the voter, and ran again on the same data.

The seed was 84302, which nothing was tuned to. We started eight spare machines, and before the load dropped seven that lost 10 to 38% to their hosts in a short probe, and one slow one. The commands are [the rehearsal's](quarter-rehearsal.md#the-commands), with `MEMORY=10GiB`.
The nodes and proxies ran a development build that had [the class for healing](healing.md) and the first half of [the verdict on overload](one-verdict.md), but not the later changes to either. Each run is single, and all are here. They took 720 core-hours, where we had planned 460 for one run.

| Run | Seconds | p50, p99, p99.9, ms | The floor's | Checks failed | Writes failed | Answers verified |
|---|--:|---|---|--:|--:|--:|
| a: a trial | 30 | 37, 200, 350 | Not run | None, and 1 in the warm-up | 0 | 150,174 |
| b: with a node killed at 600 s | 720 | 31, 1,920, failed | 31, 400, 1,180 | 2,584,115 | 1,827,872 | 151,474 |
| **c: the voter is mended** | 600 | **31, 140, 315** | 26, 110, 195 | **6,118** | 0 | 153,148 |
| d: a node is killed, and started at once | 100 | 29, 133, 410 | Not run | 321 | 42 | 151,063 |

No answer was wrong or undecided. The generators were 9 to 10 ms late at p99. Each floor is the 20 or 30 s after its run, and b's was taken while generators still read the log. **Even the floor misses 10 ms elevenfold here.**

## The table

| Phase | Took | Half, 90% and the last node | The median node's cores: computing, kernel, stolen, idle | Why the last were last |
|---|---|---|---|---|
| Sending the rows | 10 min 28 s | Not recorded | 1.6, 1.3, 0.1, 0.8, on the one node that we sampled | We do not know |
| Sorting | 6 min 1 s | 3:00, 3:44, 6:01 | 1.8, 0.4, 0.0, 1.7, halfway | One of the last two lost 35% to its host when we looked |
| From there to the commit | 3 min 24 s | All at once | Not sampled | We take that for the validation |
| Reading a halo of 206 million lists, 5.5 GB | 11 min 2 s | 7:54, 8:53, 11:02 | 2.1, 0.8, 0.1, 1.0 | The two slowest at halfway were losing 38 and 48% to their hosts, while they served 127 peers |
| Run c | p50 31 ms, where the floor is 26 | | 0.86, 1.42, 0.14, 1.54 | See below |

So the load was committed after 19 min 53 s, and every node was warm after 31 minutes. We counted no limit for the load. A node's process took up to 13.6 GB.

The servers were busy for 292 cores, and the proxies for 26. **The median node's process took 0.98 of its machine's 2.3 busy cores, and the tunnel and the agent the rest.** It sent and received about 12,500 packets a second each way, for 3,100 checks.
58% of checks took one round, and 1.7% more. A packet from a proxy carried 1.4 checks.

| Thirteen nodes' profiles, in the eighth minute of c | % |
|---|--:|
| Subproblems, and searching the halo | 21 |
| Sockets and TLS, to peers and for the log | 19 |
| The rest of fetching from peers | 11 |
| Lists from the disk | 10 |
| Following the log, and saving the halo | 10 |
| The port, and the clients' sockets | 12 |
| Go's scheduler | 8 |
| The rest of evaluation | 4 |
| Other | 4 |

So a check costs 310 µs in the nodes' processes and 730 on their machines, against about 7 where the skeleton fits. What stands in the way is the packet: nearly every check and every request to a peer travels alone.

## Why checks failed

| Run and seconds | Checks | Cause, as far as the counters show it |
|---|--:|---|
| c, 54 and 55 | 6,067 | Refused. One proxy's host was withholding 58% of its machine, and so was one node's. We take it for [the proxy's refusal after a pause](bugs/starved-proxy-refuses.md), which that build had only partly mended |
| c, three single seconds | 51 | They passed their deadlines, while some node lost 35 to 51% to its host |
| b, 70 to 76 and 108 to 110 | 14,211 | One node lost over 60% to its host each time |
| b, 324 to 419 | About 600,000 | One node lost 62%, and then a second 40%. **About 4,300 checks a second failed for each, which is more than all that such a node is sent**, though it had two thirds of the time that it needed. [Such a node queues its checks](bugs/overloaded-cell-queues.md), and one cell has no other copy |
| b, from 420 | About 2 million | [The tree of relays collapsed onto the voter](bugs/tree-collapses-onto-voter.md), and nodes trailed the log by up to 3 s. The starved nodes, and the killed one, are in this figure too |
| d, 5 and 6 | 321 | They passed their deadlines in the two seconds after the kill |

The hosts were kinder in c than in b. Its worst node lost 44% on average. So c does not show that a cell bears such a host.

## The killed node

In d it followed the log 1.5 s after the kill, and answered its peers from then on. It took no clients for 91 s, while it restored its halo and brought that up to date. No check failed meanwhile, and p99 did not rise.
In the first run's rehearsal, 3 to 5% of checks went on failing for 25 s.

## Lessons

- A profile that starts on every machine at once is a fault. It probably set off the collapse, which began in the same second.
- After failed writes, each generator reads the run's whole log, which took 2.5 minutes, and verifying took 5.5 more. Keep faults in a short run of their own.
- One cell needs every one of 128 hosts to behave for the whole run. Ten machines lost over 30% for a minute or more in b, and none of them had lost over 6% in the probe.

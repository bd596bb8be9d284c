# An overloaded cell queues checks, and does not refuse them

State: fixed for a node that has no idle processor, and, once a queue has stood for half a second, for [a node that its peers overload](#a-node-that-its-peers-overload) and for an overloaded disk.

**Found by** [measurements of a cell that is short of memory](../under-the-cap.md#still-open-a-cell-without-subjects).

**How it showed.** Offered twice what it can do, a cell whose checks need other nodes answered after about a second, so checks with shorter deadlines mostly failed. No answer was wrong.

**Cause.** Beginning such a check costs little, so a node went on reading each stream until 4,096 were open. The client saw a node that kept up, and refused nothing. A key's lane refuses only while none of its checks ends within 100 ms, and some local read always does.

**Fix.** While a node has no spare processor and over 512 of a key's checks wait [for a disk or a peer](costly-checks-refuse-cheap-ones.md), it leaves that key's streams unread past 64 open checks, and says that it is busy. The client then refuses the excess, at no cost to the node.

**Tried.** Four nodes shared one core, with 3 million relationships and 20 MiB each, so that 70% of checks took a round. They were offered 60,000 checks a second for 5 s. The machine was busy, and their top rate moved between about 20,000 and 40,000. Each figure is one run's answers in time, in thousands a second.

| Design | One Go client, 0.3 s | Eight, 1 s | Plain gRPC, 0.3 s | One client offers 4,000, with a node paused |
|---|---|---|---|---|
| Before | 7.8, 4.7, 12.6, 6.1, 2.5, 7.4 | 4.5, 4.2, 5.1, 2.8, 3.0, 2.1 | 19.9, 12.2 | 2.9, 2.9 |
| A lane with a standing queue takes what it ends in 100 ms, or 1,024 | 2.0 | 4.3 | 17.4 | |
| The same with 256 | 8.7 | 9.0 | 23.4 | |
| Streams are left unread whenever 512 wait | 10.2, 40.9, 33.7, 24.9 | 18.2, 21.6, 35.1, 20.8 | 11.8 | 1.9 |
| **The same, only with no spare processor** | 19.6, 18.4, 42.7 | 19.4, 32.0, 33.4 | | 2.9, 2.8, 2.8 |

Bounding the lane (7ac5558e, taken out in 0f77d77d) was our first guess, and showed no gain beyond the noise. With 256 in the lane and deadlines of 3 s, the median was still 1.7 s, so the queue had only moved in front of the node. Without the test for processors, one paused peer held up checks that did not need it.

At 15,000 and 25,000 a second, three runs each with the fix failed no check. An overloaded run with writes verified 12,356 answers, and 88% of its failures were refusals.

**What remains.** A standard client cannot be told to refuse, so the node [refuses its checks on the same verdict](../one-verdict.md), which only a simulated test shows. Nothing was measured at the peak's rates.

**Cost.** On a node that has had no spare processor for a quarter of a second, a burst that would have been answered late is now partly refused, with checks that need no other node among it.

**Tests.** `TestAStreamWhoseChecksQueueIsLeftUnreadWhileItsNodeHasNoTime` fails without the fix, and `TestASlowPeerAloneLeavesNoStreamUnread` holds the other side.

## A node that its peers overload

On real machines, in a wide cell with one copy of the data and no skeleton, a host withheld 62% of one node's time. That left it about two thirds of what its load needed, and nearly all of its checks passed their deadlines, for minutes. That build had the one verdict, but not the later changes to the port.

We tried it on one machine, on the cell of `scripts/measure/small-machines.sh`: 4 million tuples, nodes of one thread, and checks through one proxy. Between 55 and 65% of checks took a round. One node was stopped and continued by signals, and the others shared two cores.
Its share below is what we asked for. Sleeps ran over, so it got more. No verified answer was wrong.

| Nodes | Checks a second | The node's share, of each period | Deadline | Failed | Thousands that timed out | Thousands that got `UNAVAILABLE` |
|---|--:|---|---|---|---|---|
| 4, for 12 s | 20,000 | 33% of 10 ms | 3 s | 0.01% | 0 | Under 0.1 |
| | | 18% of 20 ms | 3 s | 3% | 0 | 7 |
| | | 10% of 20 ms | 3 s | 14%, 11% | Under 0.1 in each | 33, 26 |
| | | 10% of 20 ms | 0.3 s | 29%, 38% | 64, 71 | 16, 30 |
| 12, for 30 s | 14,000 | 3% of 60 ms | 3 s | 0.04% | Under 0.1 | 0.1 |
| | | 1.5% of 60 ms | 3 s | 4%, 12% | 4, 17 | 11, 36 |

The last two columns include 4 s of warm-up.

**So it shows in part.** With four nodes and long deadlines the excess is refused, as it should be. With short deadlines, about as many checks time out as the slow node owns. With twelve nodes, some pass even 3 s. We did not see nearly all of them do so, and did not run the earlier build.

**What the counters show.** The proxy takes the node for slow, and sends its checks to the others, which must then ask it for every one. In one run of the third row it answered 192 checks itself, and another node 105,000, while it solved 28,500 subproblems, and the other 19,000.
The refusals that we sampled there were the verdict of a healthy node. We did not trace those of the wider cell.

**Cause.** The node's load is then its peers' requests, and no verdict covers those. A request carries no deadline, so the node answers each in turn, even if its check has expired.
Only the askers bound that queue, each for itself and by count: about 512 of a key's checks if the asker is saturated, and otherwise 1,024 or more. So the queue can grow with the cell's width, and takes no account of deadlines or of the slow node's rate.

**Fix.** Each asker measures how fast each source answers it while a queue stands there, and refuses at once a single check that would wait too long at every holder of a list. [Refusing at the asker](../refusing-at-the-asker.md) has the options and the figures.

**What remains.** Checks time out in the half second or so before the verdict. If only a minority of a source's answers queue, as when it has most lists in memory and an overloaded disk, there is no verdict. Searches at a home are not covered. Nothing was run on real machines.

**Tests.** `TestTheExcessOfAnOverloadedSourceIsRefusedAndTheRestAnsweredInTime`, with one asker, with 31 and with a disk, and `TestChecksThatTheirOnlyOwnerHasNoTimeForAreRefusedAndTheRestAnswered`. `TestNoRequestIsRefusedForAPauseOrALongWay` holds the other side.
They replace the expected failure `TestALaneWhoseQueueTakesASecondRefuses`, which drove a key's lane alone. A lane cannot tell which checks need the slow source.

# An overloaded cell queues checks, and does not refuse them

State: fixed for a node that has no idle processor. Open for one that has, and whose disk is overloaded.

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

**What remains.** A standard client cannot be told to refuse, so the node [refuses its checks on the same verdict](../one-verdict.md), which only a simulated test shows. With an idle processor they still queue. Nothing was measured at the peak's rates.

**Cost.** On a node that has had no spare processor for a quarter of a second, a burst that would have been answered late is now partly refused, with checks that need no other node among it.

**Tests.** `TestAStreamWhoseChecksQueueIsLeftUnreadWhileItsNodeHasNoTime` fails without the fix, and `TestASlowPeerAloneLeavesNoStreamUnread` holds the other side. `TestALaneWhoseQueueTakesASecondRefuses` is expected to fail.

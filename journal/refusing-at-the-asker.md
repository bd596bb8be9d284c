# Refusing at the asker what a starved owner cannot answer

## The problem

At 30 billion, [a node that lost 62% of its time](thirty-billion-again.md#why-checks-failed) failed more checks than it was sent, though it had two thirds of the time that it needed. Its load was its peers' requests, and [no verdict covered those](bugs/overloaded-cell-queues.md#a-node-that-its-peers-overload).

Stopping a node by signals reproduced that badly, since the sleeps ran over by different amounts in each run. A process of far greater weight on the node's core is steadier. That is `STARVE` in `scripts/measure/small-machines.sh`.

## Options

Only the last was built.

| Option | Verdict, by reading |
|---|---|
| A deadline in each request, and the owner drops what has expired | The owner does not know how long a request lay in its socket. The queue would still stand at the deadline, and the excess would time out. It also needs a new protocol |
| The owner refuses while it is saturated | The starved node must still read and refuse each request, behind the same queue |
| A bound by count for each peer | The queue grows with the cell's width, and takes no account of the peer's rate |
| Refuse by the age of the oldest request | One long list would refuse all the cheap checks of that source |
| **Each asker measures the source's rate, and refuses what would wait too long** | Chosen. No message changes. Each asker keeps there what it is answered in the allowed time, so the queues add up to that time |

A queue stands if most answers have taken over 25 ms, in two periods of 250 ms in a row. The expected wait is the open requests times the time for each, in the better period. A source that is only far away answers as slowly as it is asked, so the estimate is at most twice the wait that was last seen. A paused source gives no answers, and so no verdict.

A single check is refused if that wait is over half of its remaining time, or over a second, at every holder. Checks in bulk and lookups' are bounded by their callers, and wait.
We first set the cap at half a second. With deadlines of 3 s, one noisy pair of runs then refused 4,018 checks where the old build had failed 5.

## Figures

Six nodes of one thread had 4 million tuples from seed 8433, and 8,000 checks a second through a proxy. One was starved for 10 s of each run. The two builds ran side by side on 32 quiet cores, three times for each deadline. No verified answer was wrong.

| Deadline | Build | Timed out | Refused | Failed in all |
|---|---|---|---|---|
| 300 ms | Before | 5,757, 17,902, 19,777 | 0, 0, 70 | 5,757, 17,902, 19,847 |
| | After | 2,041, 2,215, 2,878 | 2,217, 4,406, 6,137 | 4,258, 6,621, 9,015 |
| 1 s | Before | 1,790, 406, 18 | None | 1,790, 406, 18 |
| | After | 662, 602, 114 | 1,948, 1,541, 509 | 2,610, 2,143, 623 |

**With deadlines of 1 s, more checks failed than before.** That node was only just overloaded, and for only 10 s, so a queue of up to a second absorbed most of the excess. The rule refuses at half of that.

A harsher run on a crowded machine, with 6,000 checks a second and the cap of half a second, was made once for each build:

| Deadline | Timed out, before and after | Failed in all, before and after |
|---|---|---|
| 300 ms | 15,095 and 1,852 | 15,107 and 4,592 |
| 1 s | 14,664 and 4,198 | 15,688 and 10,820 |
| 3 s | 3,353 and 4 | 9,175 and 3,304 |

We did not trace the timeouts that remain. Some fall before the verdict, and some are probably the starved node's own checks.

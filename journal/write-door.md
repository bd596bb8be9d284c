# One door for writes

*Down to [On main](#on-main), this describes 3be771b, whose own commits do not resolve. The door that shipped differs.*

## The problem

An outside test of 0d57b4c pinned three voters to one core and offered 40,000 small writes/s. About 270 a second were saved, and 92% of checks failed in every region.
We repeated it with `scripts/measure/writes.sh flood=40000`. In ten seconds no write was saved within its deadline, though checks had not yet begun to fail.
On the simulated clock, `TestAFloodIsRefusedAtTheDoor` fails on that commit in two ways. With slow nodes, they lose their freshness after 4.9 s. With a slow log, 17 of another key's 39 writes are refused.

| Cause | Remedy |
|---|---|
| A node let 64 MiB of small writes go ahead, about 100,000, whatever the log was committing | A window that follows the rate of commits |
| Probes shared the proposals' stream of calls, and each proposal was a goroutine on the voter | Proposals have streams of their own |
| A late probe moved the node to another voter, which cancelled and resent all that was under way | A voter that still answers keeps what it has. Only new proposals go to the next |
| A voter resent a proposal after 8 s, in case it had been dropped | Nothing drops one silently now. A link that overflows is broken, and the sender knows of a new term |
| The voter refused whichever write came next, whoever sent it | A queue for each key on the node, and two at the leader |

## The window

It is `least + rate × (least delay + 200 ms)`, in weight. That is the rule of FAST TCP, and the constant term is what makes nodes' shares equal.

| Option | Outcome |
|---|---|
| A fixed 512 writes on each node | It held in a trial. But at a delay of 250 ms it is 2,000 writes/s a node, and an election of a second would refuse most of that second's writes |
| A multiple of rate × least delay | Not built. Nodes near the leader would get small windows, and starve behind the queue that far ones keep |
| The least delay from the writes themselves | Not built. Under a lasting flood that least creeps up with the queue. Standing probes take the same path and wait behind no proposal, so it comes from them |
| The greatest rate over short periods | Not built. Answers come in bunches, so each node would take the whole log's rate for its own. The rate is taken over each proposal's own time under way |

A proposal counts until *this node has applied it*, and not only until it is committed. Once voters were cheap, they could commit several times faster than nodes apply,
and the leader's window for small writes is nearly a lease. The test's second case is that one.

## The room

Refusing whatever exceeds the window would refuse every burst and every election. So writes wait on the node: 6,000 for a burst, four seconds' worth after a stall, and half a second's worth once a queue stands.
A flood looks like a burst for its first second, so its first writes wait until every node's burst has been committed: 5 s on the test's slow log, and about 2 s at 43,000 writes/s on twelve nodes.
We got that wrong three times.

- **A stall was judged by the node's own answers** (d9ba57e). Behind a first-in, first-out leader those come in bunches, a second apart, so a flood looked like a string of elections and got four seconds of room. Its writes took 4 to 10 s. A stall is now an overdue probe.
- **A queue stood when it had not been empty for a second.** That is also true while a node changes voters, and a node that took 50 writes/s refused some. It must now stand behind a full window. The node also used to wait for the old voter's answers before it sent to the new one (until c0887b0).
- **A flood was taken for a new burst whenever its queue emptied,** as it does when a bunch of answers opens the window. A key that has just been refused now keeps the smaller room. We first blamed the least window, and shrinking that made it worse.

We had expected the node's queues to be enough for fairness. They were not, because the nodes' [limit](backpressure.md) moves: windows grow while it is off, and are then a queue at the leader.
So the leader puts a key with over 50 ms of work waiting behind the others (53ddcd7). On the node, a key with little under way likewise passes a full window. Turns among all keys would have broken up the [runs of ids](write-batches.md) in ordinary traffic.

Only small writes are refused. A job of 200 writers of 1,000 rows worked before, by waiting, and the memory for requests already bounds those.

## A write that outlives its client

A call had carried its deadline to the voter, and a stream does not. So at first a write that timed out in a partition stayed with its voter, and was committed when the partition healed, which could undo a later revocation.
Its outcome had been reported as unknown, so no promise was broken, and no fault test saw it. We found it by reading. Each proposal now carries its timeout (6b0c382).

## Results

`TUPLES=1000000 scripts/measure/writes.sh flood=RATE` on a quiet machine of 32 cores: three regions of four nodes, the voters on one core, and runs of 10 s. Another key sent 12,000 checks/s and 100 writes/s.
At dd8aeaa the nodes' limit set the rate of commits. It had been raised by 9f5f2fa, where we take it that the voters' core did.

| Commit | Offered, a second | Saved | Refused in, p99 | A saved write, p50 | Checks failed; p99 | The other key's writes: failed; p50 |
|---|---|---|---|---|---|---|
| 0d57b4c | 40,000 | None within 10 s | | | 0; 1.3 ms | 0; 165 ms |
| dd8aeaa, before the leader's two queues | 100,000 | 42,500 | 7 ms | 4.0 s | 0; 55 ms | 0; 1.5 s |
| | 300,000 | 43,100 | 10 ms | 5.7 s | 0; 65 ms | 0; 1.4 s |
| | 1,000,000 | 38,600, and 4,200 timed out | 59 ms | 7.3 s | 0; 21 ms | 0; 1.2 s |
| 9f5f2fa | 50,000 | 49,000 | 5 ms | 2.3 s | 0; 73 ms | 0; 0.76 s |
| | 150,000 | 78,200 | 7 ms | 6.2 s | 0; 24 ms | 0; 0.63 s |
| | 500,000 | 83,100, and 14,000 timed out | 14 ms | 7.1 s | 0; 8 ms | 0; 0.58 s |

So no check fails, and the log commits more the more it is offered. Two things are not right yet. Checks with a fresh token wait up to half a second, since nodes trail the log.
And the flood's own writes wait far longer than the half second that its room should allow. We suspect that with the voters' core saturated, probes are overdue often enough for the flood to get an election's room.
That is not shown, and the simulated clock, on which work takes no time, cannot show it.

The obvious change, to deny that room to a key that is being refused, was tried once on a starved set-up: the twelve nodes on three cores, 150,000 writes/s offered. Timeouts fell from 522 a second to none, and saved writes rose from 16,500 to 27,500.
But failed checks rose from 0.5% to 23%, so it was not kept. That also shows a limit of the door: nodes that share too few cores fail checks under a flood either way.

## A silent leader

With the burst after an election as the suspect, we expected the door and the batches to be enough. They gave 1.45 to 1.54 s, from 1.6 to 2.1 s. The slowest writes were those of the silent voter's own region,
whose nodes kept it for a second after its last answer, and then until their next probe. They now leave it at 0.8 s, with a stream to the next already open. A new leader is also sent the oldest writes first, where it had got them in a map's order.
On the simulated clock that region went from 1.42 to 1.24 s, and the farthest region, at 1.37 s, is now the slowest.
With five regions at 20,000 writes/s (`writes.sh silent`), the slowest write of three runs took 1.52, 1.37 and 1.48 s.

We did not build a leader that resolves writes before its first entry is committed. It would save a trip to a majority, but other regions' writes take that long to reach it anyway.
Nor did we shorten the 0.6 s of silence, since real networks stall for nearly that long.

## On main

Meanwhile 0388a78 had got [a door of its own](bugs/write-flood.md), with a goroutine for each write and a window that had been tuned on starved voters. The port has the structure of the door above, and the window of that one.

| Question | Choice | Why |
|---|---|---|
| The window | 0388a78's, in which a late delivery counts for less | That rule had stopped floods from deposing leaders. The other was not tried again |
| When a proposal passes the door | At once, and not when a link takes it | Otherwise the search for a voter counts as waiting at the door, which ends a second before the deadline |
| A stall | It adds its own length to the room, for eight times as long | Above, any overdue probe gave four seconds of room, which was the suspected cause of the long waits |
| A flood | A key whose deliveries have all been late for a second | After an election or a change of voter only one round of them is late |
| A voter that cannot serve | It says so for each proposal, and the node tries again in 50 ms | Ending the stream would drop the answers of the others |
| A voter that has been left | It keeps its proposals while it answers, but only for 4.5 s after their recall | A voter on a narrow link answers for ever |
| Leaving a silent voter at 0.8 s | Not brought | The rules for [a slow voter](../docs/internals/log.md#a-slow-voter) were tuned at 1 s |

**The leader's two queues starved writes.** Once a flood's backlog had shrunk below the light share, its new writes took the quick queue and kept its older ones waiting. `TestNoRequestPassesAnEarlierOneOfItsKey` and `TestAFloodAndASteadyKeyTakeTurns` fail on that design.
Letting the two take turns still broke a key's order. The leader now has one queue while that is short, and a line for each key beyond it.
We had blamed this for the slowest writes of a real flood, which took 7.7 s. They still took 6.9 s without it, so that guess was at best part of the cause.

On the simulated clock, at five times the log's rate, the slowest write of a lasting flood takes 1.5 to 2.1 s, and another key's 0.22 s. The first burst, 4 MiB for each key and node, still takes 4 to 8 s on that slow log. A smaller one would refuse ordinary bursts.

Three voters and three nodes on three cores of a busy machine, offered 100,000 writes/s for 12 s, one run each:

| Build | Saved a second | Timed out a second | A saved write: p50, p99 |
|---|---|---|---|
| efee59b, with calls and the earlier door | 8,100, and none after the sixth second | 68,000 | 7.7 s, 9.9 s |
| Streams, this door and writes started from the port | 46,400 | 0 | 0.8 s, 7.6 s |
| The leader's two queues take turns | 47,500 | 0 | 1.4 s, 4.9 s |
| A line for each key, and a room by the plain rate. Two runs | 36,500 and 37,200 | 0 and 172 | 1.0 s, 5.5 s and 2.2 s, 10 s |
| A flood's write waits 2.5 s at most. Four times the connections, and a busier machine | 36,500 | 0 | 1.7 s, 5.5 s |

The machine's other load rose through these runs, so they do not rank the last four.

## Why a flood's writes waited for 9 s

In a flood that saturated the nodes' cores, one node often got its whole share saved while two got next to nothing. Their first writes waited until a second before their deadline.

We had guessed that requests were waiting before the door, and then that the windows were unfair: all nodes meet one queue, so the one that puts up with a little more should take the log. Both guesses were wrong.
A build that logged each door twice a second showed that the starved nodes had every answer. They had received the log, and were 2 to 3 s behind in *applying* it. Their windows rightly closed, and the node that kept up took the room that this left, which kept them behind.

- The log's apply loop writes the delta's rows to a file once enough have gathered, and it did that as upkeep, giving way to the port. So refusing the flood starved the work that would have ended it. That write no longer gives way once the log waits for it.
- A node that has not applied a commit for a second refuses what has waited for a second. It cannot know when it will catch up, since the log heeds no single slow node.
- A burst's room was two seconds of a rate that quick deliveries inflate threefold. It is one second of the plain rate, and a flood's is 300 ms.

Three voters and three nodes on three cores of a busy machine, offered 100,000 writes/s for 10 to 12 s. Each figure is one run, and the times are the worst second's p99.

| Build | Saved a second | A saved write | A refusal |
|---|---|---|---|
| Before, with 4 and with 32 connections to a node | 34,300 and 35,800 | 9.5 and 9.4 s | 9.0 and 9.5 s |
| The smaller rooms, and 60 ms more of queue for each halving of a node's share ("feed: let a node with a small share of the log put up with a longer queue") | 44,900 and 42,200 | 9.9 and 9.9 s | 9.2 and 9.8 s |
| With the first two changes above too, and 16 connections | 35,000 | 2.0 s | 1.9 s |
| **The same without the longer queue** ("feed, voter: refuse a write for its rate only at its node's door") | 44,500 | 2.7 s, in the first second, and then 1.9 | 1.6 s |

The first two changes were not run apart. The last three rows also have [cheaper writes](write-garbage.md).

## One door

Six places could turn a write away or hold it. Now one rule does so for its rate: the governors set the nodes' limits, the leader keeps to those, and each door's window follows what is delivered.

| Place | Now |
|---|---|
| The node's door | Every lane's window follows its deliveries. The two heavy ones were fixed at 16 MiB, so heavy writes queued at the voter, where they can only time out with an unknown outcome |
| The voter's `overLimit` | Asked only about single calls. Nodes of 0388a78 send those, and have the fixed windows |
| The leader's credit | It paces, and refuses nothing. Only the leader sees the sum of all nodes' writes |
| The voter's 128 MiB for each lane | It bounds the voter's memory, whatever the number of nodes |
| The connection's tally, and the key's account in the budget | They bound the node's memory, for calls of every kind |

`front/turns.go` was on our list too, but only streams of checks and the port's workers wait there.

With the window alone, 15 of 120 heavy writes on a slow simulated log still timed out after they were sent, against 48 before. The door let them go a second before their deadline, though deliveries took longer. It now leaves them the time that the last one took, and none times out.

## Left

- **A slow node's clients lose** while a flood goes through a faster node. They are refused soon, but another key's write there still waits until the node has applied that key's earlier ones, once it has 16 KiB under way.
- **The first 4 MiB of a flood** are taken for a burst and never refused, so on a very slow log they wait for seconds.
- **A voter still sends a request again after 8 s,** since a leader of 0388a78 may drop one silently.

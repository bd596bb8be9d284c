# What one tick costs, and longer ticks for a busy node

## The problem

In one region, [the second 400,000 checks had cost the nodes a third of the first](holding-the-peak.md#one-region-at-the-peak-and-at-twice-the-peak). We took that to mean that most of a node's time is a fixed cost of each tick, and planned one loop for the port, the peers and the log.
We counted first. **The guess was wrong: ticks are about a sixth of a node.** The overloaded nodes had probably looked cheap because they put off their merges, and their backlog made long ticks of its own.

## A node of the whole peak

These are `perf`'s samples of one region's four nodes, in `TUPLES=20000000 MEMORY=640MiB SEED=8202 scripts/measure/peak.sh` at 85e59e22, on 32 AMD EPYC cores. A node took 0.70 cores.

| Part | Share |
|---|---|
| The batch evaluator | 44% |
| Following the log, merges and folds | 19% |
| Parsing, admitting, hashing and answering checks | 11% |
| Sending replies | 6% |
| Reading the port, and waiting for its tick | 3% |
| Go's scheduler | 3% |
| Accepting 1,000 writes a second | 4% |
| Fetching lists for the checks that avoid a lagging node | 4% |

Two other runs of that set say little about the tail, since the host withheld 1.3 and 3 cores. They failed 4% of their checks, and in one 89% of the slow checks had waited for the host.
In the other, the nodes' threads waited 2.2 s in each second for a core, and 1.1 while the voters had the lowest priority. Slices of 0.3 ms for the nodes did not help.

## One tick

This is a trace of one second of a node, with 100,000 checks from two Go clients and 1,000 writes to accept, on a busy machine. It had 880 ticks.

| In one tick | Calls | µs |
|---|---|---|
| Sends: two for checks' replies, and the rest for writes' replies, proposals and fetches | 4.0 | 45 |
| Receives, of which a quarter find nothing and a fifth drop what was peeked at | 8.1 | 19 |
| Polls, of which 1.3 sleep | 4.4 | About 15 |
| Setting the timer | 1.0 | 4 |
| Asking whether a writer has hung up | 1.6 | 2 |

The port already sends once to each connection in a tick, and a send's cost is mostly its peer's receipt and waking. The goroutines of the log, the proposals and the fetches each take 10 to 25 µs more for a frame, since their code and data are cold.
So **even free ticks would leave a node 0.58 cores**, where 11 cores for all servers allow about 0.47.

## The options

| Option | Outcome |
|---|---|
| **A tick is long enough to leave 0.7 ms beside the port's own work, from 1 ms to 2** | Built. A port that uses under 30% of its time keeps ticks of 1 ms, and one that uses 65% has 2. It serves every kind of client |
| Ticks of up to 3 ms | b3d9112c had those, and f073f0f3 ended them. The Go client takes a node for stalled after 3 ms, and would have sent an eighth of its checks to a second owner |
| Leaving 1.1 ms | No cheaper than 0.7, and the median was higher. See below |
| One turn for the port, the peers and the log, every 2 ms | Tried, by forcing the [naps](naps.md) of a wide region on, and not kept. In three alternate runs on a busy machine, two nodes took 1.17, 1.24 and 1.19 cores against 1.25, 1.31 and 1.30. Some of that is the longer tick. The median was 3.1 to 3.8 ms, and a round waits for two more turns, which leaves no room for a p99 of 5 ms. A node at twice the peak has no time to nap in |
| The client gathers for 2 ms, and its message wakes the node at once | Not built. A check would wait once and not twice, which is about 0.9 ms less at p99 for as many packets. But four clients then make more turns than ticks do, and the port needs a second set of sockets |
| The client sends just before the node's tick | Not built. An idle Go program's timers are up to 1 ms late |

These are alternate runs of 14 s, on a machine whose load was about 50, with ticks of up to 3 ms. Two nodes had 200,000 checks and 8,000 writes a second. The machine decided their tails.

| Time left in a tick | Nodes' cores | Median, ms |
|---|---|---|
| Any | 1.41, 1.46 | 2.0, 2.0 |
| 0.7 ms | 1.33, 1.32 | 3.0, 2.5 |
| 1.1 ms | 1.32, 1.32 | 3.0, 3.2 |

At 300,000 checks a second, with the final rule, ticks fell from 900 a second to 540. The nodes took 1.49 and 1.58 cores against 1.55 and 1.60, and the median was 3.0 ms against 2.2.
[With cores of their own](holding-the-peak.md#longer-ticks-in-one-region), this and the shared helper below saved 4 to 6% at the peak's rate. They did not reach twice that rate, and may have failed more of its checks.
[Later runs](handed-over-checks.md) cleared them of that, and cut the 0.7 ms to 0.4, so that a node at the peak has ticks of 1 ms again.

## The checks that avoid a lagging node

Under half a percent of the checks take a round, and each exchange costs its two nodes over 100 µs. Both changes were timed in three alternate runs on a busy machine.

| Change | Packets of fetches a second | Fetches' share of the nodes' time | Outcome |
|---|---|---|---|
| **All clients choose the same helper, by turns of 20 ms on the wall clock.** Each had chosen at random, so every node asked the lagging one in most ticks | 1,640, 1,540, 1,640 before, and 1,350, 1,280, 1,400 after | 7.8, 8.2, 8.2% before, and 7.1% in each run after | Kept. Four nodes had four clients and 100,000 checks a second. Half of those had fresh tokens, to get the peak's number of rounds |
| A tick's batches share one request, in place of one for the first batch and one for the rest | 1,030, 1,080, 1,030 before, and 800, 830, 790 after | 6.6, 6.6, 6.7% before, and 6.4, 6.4, 6.2% after | Too little for its code, and p99 was worse in all three pairs, perhaps by chance. It is dbc8fca6, and d0f2e364 removed it |

## Hand-overs

A check of `new-enemy` that is handed over waited in two places for nothing. Each is shown on the simulated clock, and neither was timed alone on a real one.

| Wait | Now |
|---|---|
| A node waited 1 ms for the token, unless a peer had helped it in the last second. At the peak, hand-overs are a second apart on average | It does not wait for ten seconds after that |
| The reply waited for the next tick, and then for that tick's checks | A handler's reply leaves at once if its connection has no other call |

## What is left

**The evaluator.** A check queues 23 to 28 visits, makes 15, and sifts 25 to 30 links. Over half of its visits find a group with no subgroups. A batch has 36 to 52 checks on average, and 14 to 18 rounds.
A bit for each group that has subgroups might save 3% of a node. Outside the evaluator, no function on a check's way has over 2%, and all the savings that we could name there add up to about that.

**The collector.** We listed the gaps of over 4 ms between two looks at the port, in 95 s of two nodes beside 16,000 writes a second. No merge, fold or save caused one.
Of those in which the node had its core, 13 of up to 10 ms were marking, and 32 of up to 7 were the port's own work, the longest of them during marking. Marking takes 12 to 15 ms for 100,000 objects, of which the delta's fingerprints are a quarter and OpenFGA's regular expressions a fifth.

**The compiler's profile.** A new one was no faster than the old in three alternate runs on a busy machine, and neither were the two merged. We kept those, since many functions have moved.

**The hardware clock's read is still unmeasured.** The machine on which we counted has no such clock.

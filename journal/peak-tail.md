# What a node spends beside evaluation, and the peak's tail

## The problem

[The peak on one machine](peak-on-one-machine.md) took 15 to 16 cores for 1 million checks/s, and its tail gave way at 1.25 million with cores still free. The target is 2 million on 16.
That leaves a node 2.5 µs a check for everything but evaluation and the log. We expected to need the full event loop that [an earlier entry](one-tick.md) had not built.

## Method

Unless they say otherwise, figures are single runs of 8 to 12 s with 40 million tuples and seed 1, **and were not verified**. Each set ran on a fresh virtual machine of 32 cores that ran nothing else.
Its host sometimes withheld CPU, which we give as *steal*, in cores. Profiles are from `perf` with the kernel's symbols, and waits for a core from `/proc/PID/task/*/schedstat`.

## Where the time went

Cells are µs a check in the 20 nodes.

| | Before, at 1 million | Before, at 1.5 million | After, at 1.75 million |
|---|---|---|---|
| Evaluation | 5.9 | 5.1 | 4.4 |
| The log, merges and writes | 2.3 | 1.6 | 1.4 |
| Parsing, starting and answering checks | 1.4 | 1.2 | 0.8 |
| The port, with its system calls | 1.3 | 0.9 | 0.9 |
| Handing checks over, and the mesh | 1.5 | 0.9 | 0.03 |
| Rounds | 0.35 | 0.26 | 0.25 |
| Go's scheduler and monitor, and the reserve | 1.4 | 0.6 | 0.16 |
| All, with the rest | 14.4 | 11.2 | 7.9 |

The last column has the next two sections' changes to streams, and one thread and one core for each node. It lacks the later work on evaluation.
Later builds [collapsed](#measured-afterwards), until [their labels were mended](#the-collapse).

## The lagging node's checks

In `new-enemy` one node of each region is 300 ms behind. About 0.7% of all checks reach it with a token that it lacks. Each took a goroutine there, a call over the mesh, a goroutine on the peer,
and then a round back to the first node for the resource's list. With their stacks, packets and wake-ups those few checks cost about 2 µs for every check, or 300 each. We had not suspected them: a profile spreads them over a dozen functions.

| Option | Outcome |
|---|---|
| A stream between nodes that hands over a slice's checks together | Not built. It needs as many packets as the next option, and a new protocol |
| **The Go client sends such a check to a node that has the token** | Built, in `router/lag.go`. It rides in a message that was going anyway. One helper takes all until the lagging node's next answer, so they share a round |
| **The resource's list goes with a check that is handed over** | Built, for all other clients. One round trip in place of two. Not timed alone |
| The lagging node follows a peer's log | Not built. It would remove the scenario, and not the cost of a node that is slow to apply |

On a busy machine, in one region at 200,000 checks/s, the client's change alone took handing over and the mesh from 1.4 to 0.36 µs. Our first version believed every answer's token.
But an answer that a peer gave made the node look current, so it got more such checks, which kept it looking so. Now only a message that acknowledges a read counts.
That version also kept a check from a helper that had a queue, and under overload the lagging node then handed it to the same helper at many times the cost.

## Each check's own way

A message's answers now share one lock, one reading of the clock and one addition to each counter. Queries are parsed in place, and a check's names are compared with the last one's before they are looked up.
On the busy machine that took parsing, starting and answering from 1.1 to between 0.6 and 0.9 µs. Batches are pooled by size, since growing and shrinking them was a fifth of a node's garbage.

For single calls, a read's calls share one look at the key and at freshness, open calls lie in a ring, and a timeout's Huffman code is read without the library's buffer.
That last took a refusal from 455 to 308 ns in `BenchmarkInlineCall`. The others were not timed apart.

Reusing a message's bytes would spare another fifth of the garbage. We left it: a subject's name can outlive its check in a hedged request for a list.

## Why the tail gave way with cores free

At 1 million checks/s the nodes' threads ran for 14 s in each second, and **waited for a core for 21**. At 1.5 million they waited for 50. Each of 25 processes had five threads on the same 20 cores.
To the governor, an idle Go processor means spare time. So a merge ran flat out on a second thread, and the kernel gave it equal turns with the threads that answer checks.

| Threads for each node | Its cores | 1.25 million: p99 ms; all servers' cores | 1.75 million |
|---|---|---|---|
| 5, before any change | Shared | 13.8; 17.5 | At 1.5 million, 40; 18.1 |
| 2 | Shared | 4.8; 13.9 | 39; 17.5 |
| 2 | Its own | 6.6; 12.9 | 12.2; 16.4 |
| 2 | Its own, and no voter on it | 5.3; 12.0 | 9.2; 14.8 |
| 1 | Shared | | 7.2; 15.9 |
| 1 | Its own, and no voter on it | 4.1; 11.6 | 7.8; 14.6 |

Steal was under 0.1 in all but the first row. `peak.sh` now gives each node one core and one thread, as a deployment would. The governor still cannot tell that other processes want its cores, so an operator who shares cores must set `--threads`.

**A standby processor lost.** We feared that a sync or a page fault would stop a node of one thread for 10 to 20 ms. So it got a second processor, which a timer freed once the port had not run for 3 ms.
At 2 million, the port was absent for over 5 ms during 1.0% of the time with it, and 0.9% without. On shared cores all four runs with it were overloaded, and one of four without, though the host stole 3.5 to 5.5 cores from those and under 2 from these.
It is "reserve: keep a standby processor for a node that has one thread", and was removed by "reserve: go back to one processor for a node with one thread".

**Ticks of 1.5 ms** saved about 1% of the CPU, added 0.5 ms to the median, and were not kept.

**The full loop was not built.** With one thread, Go's scheduler is that loop, and it costs 0.16 µs a check. Packets to peers cost 0.12 more. No loop could save over 4% of a node.

## Two puzzles of the earlier entry

The slow "first measured second" was the first of the warm-up, with which a report's series begins.

A `new-enemy` check is sent the moment that its write is acknowledged, to every node, as a standard call. So a quarter of them are handed over, and wait their turn on a busy thread three times.
A region has 600 in 30 s, so its p99 is their sixth slowest, and the class's median is about 1 ms above the others'.

## Measured afterwards

**The peak is missed, and these runs collapsed.** These are `peak.sh` at 44a8c39d, with seed 6029, 40 million tuples, no cap, and 30 s each, one after another. The cluster had been stopped 2 s after its load (`SETTLE=2`), and served 14 s after its next start.
The host withheld about one core on average. None of 120,000 verified answers was wrong, and no write failed. A fourth run was cut off, and the output of an earlier set was lost.

| Offered a second | Answered | Took a round | Nodes' cores, user + system |
|---|---|---|---|
| 1,500,000 | 517,000 | 19% | 12.2 + 6.2 |
| 2,000,000 | 531,000 | 15% | 14.9 + 1.8 |
| 2,000,000 | 1,013,000 | 13% | 15.5 + 1.8 |

All three sets that we saw begin from a saved skeleton, in the first start after a load, were overloaded from their first second. Each spent 5 to 7 cores in the kernel at first, and one had no steal.
The sets that read their skeletons for 30 s or more were not. Nor was the one second start from a saved skeleton, which answered all of 2 million on 16.3 cores, with a p99 of 17 ms and 1.8 cores stolen. It lacked the later work on evaluation.

[One cause](bugs/restored-node-serves-cold.md) was mended before this last set, so it was not the only one. [The next section](#the-collapse) has the other.

We also noticed that a port which is behind yields once a tick, and that the governor takes each yield for idle time. A build that mended this was among those that collapsed, so we could not time it and did not keep it.

One node on four cores, at the same commit with 20 million tuples, met its targets. These are single runs, three side by side, each with about 4,000 to 5,000 answers verified and none wrong.

| Load | p99, ms | Cores |
|---|---|---|
| 500,000 single checks/s, 30 s | 4.6 | 2.6 |
| 600,000, 6 s | 5.2 | 2.8 |
| 1 million in calls of 50, 30 s | 8.9 | 3.1 |
| 400,000 for 5 s, after a flood of 1 million/s of which 718,000/s were answered | 16.6. It recovered within 1 s, and one later second was slow | 2.5 |

## The collapse

We had supposed that nodes said SERVING too soon, and that the overload then starved their loading and numbering. **That was wrong.** At SERVING all twenty had their subjects, and all their own lists in memory.
They had numbered those within 3 s. These runs are at 3be8e3b7 with seed 6029, and were not verified. Steal was 0.3 cores or less.

| When | Offered a second | Answered |
|---|---|---|
| The first start after the load, for 12 s | 1,500,000 | 73,000 |
| After a rest of about 25 s, for 8 s | 1,750,000 | 166,000 |
| After a second start, for 8 s | 1,750,000 | 270,000 |

Searches from both ends took 55% of the first run's profile, and the kernel's time was mostly the clearing of new pages.
Printing the labels of long searches showed that [those of `deep` ruled nothing out](bugs/read-import-blurs-labels.md). A skeleton that had been saved before that import had flooded them edge by edge.

| Option | Outcome |
|---|---|
| **A read labels afresh for over 2,048 nesting links, in place of 65,536** | Built. It costs a relabelling of the whole graph, which we did not time |
| A read labels only the hierarchies that it touches | Not built. That code relies on the log waiting meanwhile, which it does not during a read |
| Long searches pay for a relabelling, as they do for hubs | Not built, for want of time. It would also cover a hierarchy that comes in small pieces |

One region with the same seed and 40 million tuples showed it too, on a shared machine, in unverified runs of 4 s. It answered 49,500 of 60,000 checks/s before the change. After it and a new load, it held 60,000 with a p99 of 2.8 ms, and 300,000 with 3.5 ms.
With 10 million tuples and seed 1, the old build held 150,000. We take it that the same wear is enough for a relabelling there.

**After the change the peak no longer collapses, but it still misses its target.** These are `peak.sh` with 40 million tuples, no cap and `SETTLE=2`, for 30 s each. They came one after another, from the first start after the load.

| Seed | Offered a second | Writes a second | Checks that failed | p50; p99, ms | Servers' cores | Generator's lateness, p99 ms |
|---|---|---|---|---|---|---|
| 7411 | 2,000,000 | 20,243 | 0.07% | 3.7; 87.5 | 16.3 | 21.3 |
| 7411 | 1,750,000 | 17,688 | None | 2.3; 23.1 | 13.9 | 4.8 |
| 7411 | 1,500,000 | 15,219 | None | 1.9; 8.8 | 12.4 | 1.4 |

Each had about 30,000 answers verified. None was wrong, and no write failed. At 1.5 million, seven seconds were slow and `new-enemy` had a p99 of 11.9 ms, so that run missed too.
Seed 7411 was new. Its host withheld 3.3 cores early in the first run, so we cannot say how much of the tail is ours.

We then offered 2 million with seed 6029, which had collapsed. Our time limit ended that run before its report, so it has no latencies and was not verified.
The nodes' own counters showed 2.0 million checks/s in each of three readings over 26 s, with 0.3% taking a round. The nodes spent 2.6 to 4.5 cores in the kernel while their heaps grew.

[A later entry](peak-stalls.md) follows that lead.

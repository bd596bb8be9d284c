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

The last column has the next three sections' changes, and one thread and one core for each node. It lacks the later work on evaluation.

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

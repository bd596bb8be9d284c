# Fewer packets from a proxy, and one wait less

## The problem

[On real machines](where-the-time-goes.md), a third of a node's time went to its port, the proxies took 15 cores beside the nodes' 25, and the median was 2.1 ms above the floor's.
The plan was to do once for a message what was done for each check. We profiled first, and **that guess was wrong: nearly all of it is done once already.**

| Share of a one-core node that four Go clients call, on a busy machine | 100,000 checks a second | 25,000 |
|---|--:|--:|
| System calls, about half of which send | 22% | 45% |
| Go's scheduler, with its own system calls | 6% | 17% |
| Admitting | 4.5% | |
| Parsing, and encoding replies | 4% | |

In `BenchmarkStreamChecks`, what could still be shared by a message is about 4% of 0.7 µs: the syntax of types and permissions, and the key's access and quota. The rest belongs to each check: hashing its names (14%), verifying its token (10%), parsing it (9%) and checking its ids (3%).
We left that alone. The cost is in packets, and a packet from a proxy carried only 15 checks, because each tick's checks were divided among two cells.

## The options

| Option | Verdict |
|---|---|
| Longer ticks | They cost the median what they save |
| Each proxy keeps to one cell | Four proxies would divide evenly between two cells only three times in eight |
| Cells take turns of 20 ms | By reasoning, one large client would overload each in turn |
| **Each batch goes whole to one cell** | Kept. No check waits for it, and the cells get equal shares. A turn ends at 32 checks for each node, so a large batch is still spread |
| All proxies tick on the wall clock, so that a node wakes once for them | Not built. We expect a real network's jitter to undo it |

[A fixed cell for each subject](client-routing.md#which-cell) is better where nodes lack room for all subjects, and likewise where lists are on disk. The router sees that as answers which come after their acknowledgement, and takes turns only while under 2% do. That rule has only simulated tests.
The Go client has no batches, and is unchanged. So is a region of one cell.

**The wait.** A proxy's replies waited for its next tick, unless their connection had no other call. With a round trip of over a tick it always has. But the calls of one read leave together and come back together, so the proxy now writes once the last of them has ended.

## What each gains

Four proxies with one core each sent 400,000 checks a second to two cells of four one-core nodes, with 2 million tuples from seed 8502. A relay delayed each packet. One build had a switch for each change.
These are three runs of 4 s, unverified, on 32 cores that ran only our benchmarks. The second run's cores waited 84 s for their host.

| A steady round trip of 1.8 ms | Median, ms | p99 | Nodes' cores | Proxies' cores |
|---|---|---|---|---|
| Neither | 3.98, 4.18, 4.06 | 5.1, 8.6, 7.7 | 3.15, 3.05, 3.17 | 2.78, 2.75, 2.84 |
| Writing after a read's last reply | 3.46, 3.98, 3.42 | 5.1, 8.9, 5.3 | 3.11, 2.94, 3.19 | 2.74, 2.93, 2.67 |
| Turns | 3.98, 4.38, 3.98 | 5.6, 9.5, 5.7 | 2.45, 2.65, 2.62 | 2.41, 2.60, 2.51 |
| **Both** | 3.34, 3.59, 3.36 | 5.0, 8.9, 4.8 | 2.42, 2.56, 2.52 | 2.38, 2.48, 2.39 |

| Each way 0.55 ms, plus an exponential 0.4 on average | Median, ms | p99 | Nodes' cores | Proxies' cores |
|---|---|---|---|---|
| Neither | 3.97, 4.53, 4.00 | 6.7, 11.6, 6.9 | 3.04, 2.96, 3.13 | 2.78, 2.93, 2.85 |
| Writing after a read's last reply | 3.79, 4.00, 3.81 | 6.2, 9.3, 6.5 | 3.03, 2.99, 3.16 | 3.17, 3.04, 3.05 |
| Turns | 3.91, 4.14, 4.00 | 6.4, 7.9, 6.7 | 2.20, 2.51, 2.59 | 2.41, 2.53, 2.54 |
| **Both** | 3.54, 3.75, 3.61 | 5.8, 7.1, 6.1 | 2.34, 2.54, 2.41 | 2.40, 2.72, 2.57 |

A packet carried 25 checks in place of 13.5. With jitter the early write is often one more packet, and costs the proxy 4 to 14%.

Single calls from grpc-go with TLS, to one node with one core, ran beside those. The new version also has [the changes for overload](one-verdict.md).

| Calls a second | Median before, ms | After | Cores before | After |
|--:|---|---|---|---|
| 200 | 0.76, 0.59, 0.72 | 0.74, 0.78, 0.76 | 0.048, 0.048, 0.053 | 0.053, 0.058, 0.058 |
| 40,000 | 1.56, 1.33, 1.80 | 1.48, 1.91, 1.64 | 0.62, 0.58, 0.64 | 0.64, 0.60, 0.64 |

The lightly loaded node took 0.005 to 0.01 cores more in each pair, which is two to four of the kernel's steps. We know of nothing that would cost it 25 µs a call, but the runs do not rule it out.

## What stands in the way

The median is now 1.55 to 1.8 ms above the relay's round trip, from 2.2, and 1.8 to 2.0 with jitter. **The aim of 1.5 above the floor is not shown**: the floor is a little higher than the relay's delay, but we did not run it, nor any real machines.
What is left is half a tick before the proxy reads, half a tick at a node whose port uses over 30% of its time, and the caller's own work. Each of the first two buys packets, as [the proxy's entry](proxy.md#where-a-check-waits) and [that on ticks](one-tick.md#streams-at-a-node-with-time-to-spare) measured.

The port's cost was not halved. With two cells a node takes a fifth less, and with one cell a check on a stream costs what it did.

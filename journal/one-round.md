# One round on real machines

## Set-up

One region: five 8-core virtual machines, four 6-core generators, and three voters, two of them 65 and 75 ms away. An ordinary client, four connections to each node,
400,000 checks/s and 4,000 writes/s of `quillhouse`, seed 41. The idle round trip was 1.2 to 2.1 ms. Memory was not capped unless said. Each figure is one run.

Each machine's traffic passes through a tunnel that is one thread. The clients' packets alone, about 105,000 a second, kept it 56 to 76% busy, so a trip under load took 3.4 ms at the median.

| | Seconds | p50 | p99 | Rounds: 0, 1, 2 | To peers, MB/s a node |
|---|---|---|---|---|---|
| Cells one node wide, 20 million | 30 | 3.4 | 6.9 | 100% | 0 |
| One cell, 200 million, 4706286 | 30 | 10.9 | 30.0 | 36, 42, 22% | 23 |
| The skeleton | 12 | 8.9 | 22.5 | 32, 68, 0% | 25.5 |
| Requests and replies wait up to 3 ms for company, not 1 and 1.5 | 10 | 8.3 | 20.6 | | 23 |
| They never wait | 10 | 10.6 | 53.8 | | 23 |
| Waits of 2 ms, and subjects' lists cut to 30%: wrong answers, to price their bytes | 10 | 8.3 | 18.4 | 31, 69, 0% | 10.9 |
| The same, and each subject's list copied on first use, after 50 s | 10 | 6.1 | 15.3 | 54, 46, 0% | 5.1 |
| **Kept:** the usual waits, and those copies while there is room, after 25 s | 30 | 7.7 | 16.9 | 50, 50, 0% | |
| The same under the cap, with half of each node's own lists on disk | 30 | 10.0 | 52.5 | 36, 64, 0% | 13 to 18 |

So the ratio to narrow cells fell from 4.4 to 2.5, and the target was 1.5.

## What we guessed wrongly

**That the second round was the cost.** It was a third of it. One round is a second trip through tunnels that are already queueing, so its p99 is about twice that of one trip, however
small it is. A fifth of the bytes bought only 21 to 15 ms. A ratio of 1.5 needs 99% of checks to take no round, and a document's list is too cold for that.

**That the deliberate waits were the cost.** Without them peers sent four times the packets, the tunnels reached 96%, and p99 more than doubled. Longer waits gained within the noise, so they stay as they were.

**That smaller machines would help,** since each has a tunnel of its own. Two cells of five 4-core machines gave a p99 of 260 ms with 0.3% failed, and 46 ms at half the rate. But up to 35% of their time was stolen, and cells
one node wide on them gave 31 ms. Pemba itself took 1.4 of a machine's 3 busy cores. That run says more of the hosts than of the design.

## Subjects' lists everywhere

They are three quarters of the bytes between peers. Holding them all as numbers was estimated at 1.3 B for each tuple of the whole, and was not built: copying each on its first use comes to the same where
there is memory, in three lines, and showed that even so the ratio stays above 2. We also thought of sending a five-byte prefix of each ID, which the skeleton could complete, with a hash of the whole list as proof. The run with cut lists priced that
at about 2 ms of 21, before its own cost of some 3 µs a check.

## Under the cap

The cap was 2.1 GB, of which `--memory` may have 72%. The skeleton took 622 MB and left 410 for 870 MB of own lists. No check failed and no node was killed, but answers from disk went back in a packet each, which doubled the packets
between peers. They now gather for 1 ms (3603891); that was not run on these machines.

## Rounds in wider cells

These are `scripts/measure/cell.sh` at 20 million under the cap, with all of a cell's nodes on six cores of one machine, in single runs.

| Workload | At most one round, 4 wide | 8 wide |
|---|---|---|
| `quillhouse`, alone and with `huge-group`, `hot-folder` and `deep`; `mesh`, `broadcast`, `library`, `bindings` | 100% | 100% |
| `cold`, `new-enemy` | 100% | 100% |
| `heavy-writes`, of the checks answered | 100%, and 16% failed | 100%, and 3% failed |
| `onboarding` | 99.64% | 98.95% |

With a tenth of the room that its skeleton needs, the cell of four answered 90,000 checks/s at a p99 of 6.3 ms with none failed. With all of it, it held 180,000 at 7.3.

## Left

- A client that knows the placement could go to the resource's owner, and with subjects' lists copied would take no round. The Go client routes so already, but was not run here.
- The first row with 20,000 writes/s gave 8.6 ms, a quarter more. Writes' own p99 was then 740 ms, against 160.

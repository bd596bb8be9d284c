# 1,000 nodes: hedging kept the cluster down

The set-up and the final figures are in [runs-1000-nodes.md](runs-1000-nodes.md).

## What we expected to break

The first placement (960 nodes share the last turn to propose it), the stewards' surveys and the feed's tree. None did:
all 1,000 nodes served 6 s after they started.

## What broke

At 734fdc8 the cluster failed 85% of 50,000 checks/s, which is only 200 a core. No answer was wrong.

Our first guess was the feed, since a relay sends each batch to about 12 children. That was wrong: with 20 writes/s in place of 500, and
half the checks, it still collapsed. Every machine was full, at over 4,000 packets a second each way for 100 checks a second. A profile showed
little but the fetch links' frames, `watchLinks`, and new connections being greeted.

A peer was slow after a fixed 10 ms. Once a machine's own core was the delay, all its peers were slow at once, and three things kept them so:

- each slow link got a ping every 50 ms, and a node has up to 79 links in its region and 160 beyond;
- each request was sent again to other cells, and after 150 ms to other regions;
- each of those first needed a TLS handshake.

In a cell four wide all this is a few packets, which is why no smaller test showed it.

## The fix (50ff643)

A peer is now slow only beside the others: after four times a running median of all near answers, from 10 to 500 ms. Slow links
share one ping in each 50 ms. A paused peer gives no answers, so it cannot raise the median. While that is under 2.5 ms, the patience is as before.

| Checks/s | Writes/s | Before: failed | p50 / p99 ms | Packets in a second, a machine | After: failed | p50 / p99 ms | Packets |
|---|---|---|---|---|---|---|---|
| 10,000 | 100 | 0.05% | 5.3 / 500 | 2,657 | 0 | 3.8 / 22 | 1,596 |
| 25,000 | 20 | 19% | 860 / failed | 4,113 | 0 | 3.8 / 23 | 1,513 |
| 50,000 | 20 | 15% | 760 / failed | 4,540 | 0 | 4.0 / 31 | 1,695 |
| 50,000 | 500 | 85% | failed | 3,296 | 0 | 4.7 / 74 | 2,034 |
| 300,000 | 20 | not run | | | 0.02% | 56 / 490 | 3,405 |

These are single runs on the same machines and data, with a restart between the two builds. Both changes went in together, so we do not
know each one's share. The cost: on a node that is itself overloaded, a paused peer is bypassed after up to 500 ms. The paused-node
benchmark was not repeated.

We did not try a budget of hedges, or counting slow links. A count cannot tell a paused cell, which should be bypassed at once, from a busy one.

## Surprises that remain

- **An idle machine still received 1,100 packets a second, and was 22% busy** (measured while generators connected). The likely
  cause is that every stream beats once a second and fetch links are never closed. [Resting streams](resting-streams.md) followed this up.
- **Loading slows with the cluster:** 147,000 relationships a second at 40 nodes, 123,000 at 200 and 35,000 at 1,000. One node in each region
  deals an import to the other 199, which is ten copies through one core. [A tree of cells](import-tree.md) replaced that.
- **Fetching ancestors after the load filled the machines for about 100 s** (before the fix), while `pemba status` said that nothing was wrong.
- **40 nodes did over ten times as much a core as 200.** We meant them as the base of a straight line, but with two machines a region they
  are another design. We ran out of steps before finding their limit.
- We chose the 100 ms bound after seeing the first runs. The rates double, so capacities are known only within a factor of two.
- Generators needed up to 17 s to reach 240 nodes through new tunnels, and five runs missed their start time and sent nothing.

## The second attempt: what grows with the cluster

This time the base has the same cells as the large cluster, 20 nodes on five machines, and writes stay at one for 100 checks. The bound of 100 ms was kept from before. The first attempt's figures, at 50ff643 with 20 writes/s and
`--gather`, were 45,000 checks/s on 40 nodes, 20,000 on 200 and 100,000 on 1,000. The machines' tunnels have become faster since, so the two attempts cannot be compared.

p99 in ms on the same 1,000 nodes, one run of 12 s each:

| Build | 375 checks/s a core | 750 | 1,000 | 1,250 | 1,500 |
|---|---|---|---|---|---|
| 4457082 | 32 | 158 | 380, and 0.16% failed | | |
| 1574119: the log crosses the network once a machine, every 32 ms | 17 | 100 | 155 | 270 | 980, and 0.5% failed |
| The same, with a peer slow only after 100 ms | 21 | 79 | 123 | | 350, and 0.04% failed |
| **7a3da82: slowness turns only to the next cell** | 16 | 85 | 128 | 190 | |
| The same, with 125 writes/s | | | 90 | 125 | |

- **The log's packets.** Every node got a batch each 4 ms, and a relay sent each to 12 children, on a core that it shared with three other nodes. The two changes went in together. A machine sent 20% fewer TCP segments at 375 checks/s.
  The cost is on writes: their median rose from 340 to 380 ms. Clusters of up to 40 nodes keep the gap of 4 ms. We feared that large batches would hold up checks at 20,000 writes/s, so we forced the gap
  to 32 ms in three regions of four nodes on one machine, at 200,000 checks/s, three runs each in turn. p99 was 9.1, 7.3 and 4.5 ms with the short gap and 9.4, 6.3 and 6.6 with the long: no difference that this noise can show. Writes' p99 went from 215 to 265 ms.
- **We nearly dropped that change.** At 200 nodes it showed nothing (95 before and 108 after, at 1,000 checks/s a core), while the 40-node base moved by as much with no cause. Only the large cluster has enough writes.
- **Hedging again.** Almost no hedging was best under load, and worst at the lightest, and it would give up the 10 ms bypass of a paused node. It was a one-line trial (`nearPatience`), and was not committed.
  Limiting hedges to one other cell got most of its gain. The cost: if a slot's owners in two neighbouring cells pause at once, the first checks wait 150 ms for a third.
  As first written, later checks waited too, and the independent check found that, with an older bug: a check that joined a background fetch was never hedged, and waited 4 s for a silent owner. Since 837082f an owner that has been
  silent for 150 ms is passed over. a8dae87 closed a last gap, for a check that joined just before the fetch was given up. Neither was run on 1,000 nodes, where they may let requests scatter again once whole regions wait 150 ms.
- **What is left.** At 750 checks/s a core, a machine sent 16,000 to 17,500 segments a second in the base, and 21,000 in the large cluster at 1574119. That tips it from 60% busy to where the host holds it back for 15% of the time.
  We did not separate the generators' five connections from the hedges. Applying the log was 14% of a node's processor time at 3,100 writes/s. Sending each node only the writes that it holds or copies would remove that, but copies are exact only because every node sees every change.

Two mistakes of method. Runs 22 s apart once overlapped by a write, so `merge` refused one, and the later ones then showed wrong answers. With the missing writes read through Watch, all of those verified.
And the log's delay "under load" was timed just before the load began, so that page has only the idle figure; no machines were to be had for a repeat. At 50ff643 and 50,000 checks/s, the first node and the last were 31 to 64 ms apart, against 11 to 17 when idle.

## Power cuts

These passed at the first attempt, at 734fdc8 ([runs-power-cuts.md](runs-power-cuts.md)). The benchmark undoes most of
its writes, so a read-back alone could miss the loss of a write together with its undoing. `tools/logcheck` therefore looks for each one in the log.
The generators had no delay to any region, so an acknowledgement arrived as early as it could.

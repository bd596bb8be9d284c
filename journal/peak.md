# Reaching 2 million checks/s on 200 cores

The final runs are in [runs-200-million.md](runs-200-million.md).

## First, the network was measured again

[The first attempt](real-machines.md) concluded that two rounds could never fit in 10 ms, because a tunnel stopped at 10,000 to 15,000 packets/s. This time the same
kind of tunnel carried 88,000. The unchanged code (`7ebbc29`) answered 200,000 checks/s in one region of 32 cores at a p99 of 14 ms, where it had needed 23 to 26 ms
without scenarios. **So part of the gain is the machines', not ours.** It still failed 1 to 2% of 400,000 a second, a region's share of the peak.

## Steps

All with every scenario, at 400,000 checks/s a region and 20,000 writes/s. Each is one run, and the machines differ between groups of rows.

| Step | A region's machines | p99 ms | Where it is described |
|---|---|---|---|
| `7ebbc29` | 4 of 8 cores | Failed | |
| Questions, shorter frames, absent lists | The same | 28 to 450 | [questions.md](questions.md), [absent-lists.md](absent-lists.md) |
| Closures off the lock, pages touched early, a leaner log | 4 of 8; 6 of 6 | 16; 10 | [closures.md](closures.md), [write-traffic.md](write-traffic.md) |
| A lagging node from here on. Held replies, one frame a batch | The same | 10 to 13; 9.5 to 11 | [client-port.md](client-port.md) |
| The scout skips closures; a profile-guided build | 5 of 8 | 9.2 over five minutes, but 10.9 in one region | [cache-misses.md](cache-misses.md) |
| Open closures | The same | 8.4, and 9.4 in the worst region | [closures.md](closures.md) |

Several changes went in together, so we cannot divide the gain among them. The profile-guided build was never measured alone. The first of the two five-minute runs
could not be verified: it followed unverified runs, whose writes the log had trimmed by then. The second had a fresh seed and a fresh load.

## Which machines

One cluster had another shape in each region, so that all five met the same writes at the same moment. These are the p99s of the six runs of 12 s in
[client-port.md](client-port.md)'s series, which came before the last two steps.

| Nodes | Cores | Busy | p99 ms | What limited it |
|---|---|---|---|---|
| One cell, 4 of 8 cores | 32 | 45% | 10 to 19 | The best ordinary second, 8 to 9 ms, but stalls: 6.5 MB/s between two machines, and more from the lagging one |
| One cell, 6 of 6 | 36 | 50% | 9.5 to 11 | No stalls, but more packets and more second rounds |
| Two cells, 8 of 5 | 40 | 55% | 12 to 19 | Slow machines had too little to spare |
| Two cells, 8 of 4 | 32 | 58% | 9.4 to 12 | The same |
| Two cells, 9 of 4 | 36 | 58% | 11 to 39 | The same |

We had expected two cells to win, since a node can then go round a stalled pair. But each cell applies every write, and small machines queue sooner. We took five
machines of 8 cores, between the first two rows, with the voter on one of them. The cost is that one cell cannot lose a machine without reading from other regions.
The runs with faults have two cells, and a quarter more cores.

## What did nothing

Threads waited for the kernel's scheduler about as long as they ran, even with cores idle, so we expected much from it. None of these moved p99 by more than the noise, in 9 s each:
a thread fewer, a time slice of 200 µs, `SCHED_BATCH`, `SCHED_IDLE`, and leaving one core to the tunnel. Leaving it two was far worse on 4 cores. Nor did halving the
generator's `--gather`. Going round a slow peer after 5 ms instead of 10 may have helped a little (12 ms against 13 to 15), and was not kept on one run's evidence.

We also blamed the collector for stalls of up to a second. A trace showed 22 to 37 ms of marking and no stall.

## A rule that we nearly broke

Copies reached 9.9% of all relationships and were still growing, against the benchmark's limit of 10%. Eviction had to move every kept list before it reached
one that it could drop. Kept lists now have chunks of their own, and copies stay at 9.3%.

## What is left

- Without `--gather` p99 is 18 ms. Each check then costs two packets on its node, and the tunnel has one thread.
- A node spends about 27 µs a check here, with its share of the writes, against 17 on one saturated machine. A fifth is system calls and waking threads.
- The generator asks about each fresh write about ten times, so its lists are soon copied. That class has the lowest median, and may be kinder than real traffic.
- **Growing at the peak failed 85,000 checks.** We had slowed copying, in the belief that its bytes were the danger, and the old nodes were indeed untroubled. The
  failures were at the new ones, which report SERVING at once. Their copies are limited by their own lists, of which they have none at first, and they were still warming
  when they took over their slots. The next thing to try is to report SERVING, and take over slots, only once warm. We did not build it: it needs a rule for a region whose
  nodes are all new. Two of four nodes also
  copied at a third of the others' pace. We did not find out why; the lagging node is among the sources. [Warm starts](warm-starts.md) took both up afterwards.
- A lost leader held writes for 5 s here, against about 1 s on one machine, where a kill resets its connections.

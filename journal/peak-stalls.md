# What stops a node's only thread

## The problem

At 2 million checks/s [the peak](peak-tail.md) had a p99 of 88 ms, and nodes spent up to 4.5 cores in the kernel. We expected to have to make checks and the log cheaper.
**That was wrong.** With a heap that had stopped growing, every node was 66 to 71% busy, and calm seconds had a p99 of 5 to 7 ms. The tail was made of stalls, and a node needs twice a stall's length to catch up.

## Method

These are single runs of the peak's traffic with seed 6029, one after another on a virtual machine of 32 cores. Unless they say otherwise they **were not verified**. *Steal* is the cores that the host withheld.
At first we looked for stalls in `perf`'s samples. Its period beat against the port's tick, and showed idle gaps that we came to doubt. So a temporary patch logged every late poll, long slice, collection and slow `new-enemy` check, and we matched their times.

## Before and after, at 40 million tuples

| Build | Run | p99 ms | Servers' cores | Steal |
|---|---|---|---|---|
| 7574183c | The first after the load | It answered 57% | 15.2 | 8.0 |
| | The second; the third | 18.1; 16.9 | 14.7; 14.6 | 0.8; 2.4 |
| With the first five changes below | The first after the load | 12.2 | 15.0 | 0.1 |
| | The next three | 7.8; 5.6; 7.0 | 14.1; 13.8; 14.0 | 0.0 |

The two sets had different hosts, so some of this gain may be the host's. Steal began both times at about the time that skeletons were due to be saved, but we did not show that saving caused it.

## The changes

We could not afford a run of the peak for each. The last column has what was measured of each alone.

| Change | Its cause | By itself |
|---|---|---|
| Recent edits and unwritten rows grow in pages | `append` copied megabytes into memory that the host had yet to supply, at about 25 µs a page | In a first run, the kernel's time for the log and the skeleton's upkeep fell from 2.5 to 0.4 µs a check. That includes the third change |
| Slow huge pages are rationed | One took 10 to 19 ms, and collapsing had 1% of the time | Its stalls fell from 0.4% of the time to about 0.01% |
| A busy node spreads a save over a minute | Twenty nodes each wrote 160 MB at once | Its stalls fell from 3.1% to 0.1% |
| A stream's message and the list of chains are reused | They were 30% and 11% of the garbage | A node now makes 16 MB a second |
| Each generator process has its own core | Two could be woken on one | Not timed alone. All but the first row above have it |
| The governor waits for a port that is behind | It took each of the port's yields for idle time | With the next: 13.8 ms without both, and then 11.6. Other work differed between those runs, so **no gain is shown** |
| The log and urgent work take turns with checks | `runtime.Gosched` does not let Go read sockets | As above |
| Under 32 MB/s of garbage, the heap keeps within 256 MiB of room | Seconds with 40,000 page faults had a p99 of 9 to 30 ms. A collection costs 16 ms of CPU, mostly in idle time | Not timed alone |
| Syncs and removals give up the processor first | Go's monitor takes 10 to 20 ms to do that in a busy process | Twelve files of 8 MB stalled a busy loop for 174, 178 and 150 ms before, and 25, 6 and 31 after, on a busy machine |
| The search for full pages takes turns | It took 10 to 12 ms for 2 GB | Not timed alone |
| An acknowledgement is held for up to 8 ms more across regions | 19 of one run's 24 slow `new-enemy` checks met no stall on any node of their region. We take it that their record was late | Not timed alone. Each such write takes that much longer |

A message is reused only if all its checks were answered at once, since [any other may keep a name](peak-tail.md#each-checks-own-way). Builds with invariants clear it, so that tests would show a name that is kept.

## Where the voters run

| Voters | Links | p99 ms | Generator's lateness at p99 | Writes' p99 |
|---|---|---|---|---|
| **On the nodes' cores** | Two cores | 5.6 | 0.8 | 590 |
| On the links' and the generator's | Two cores | 7.8 | 2.9 | 590 |
| Two cores | Those, and the generator's | 7.0 | 1.2 | 660 |

The last two were being profiled, and the first was not. We kept the first.

## 200 million tuples under the cap

This build lacks the last three changes, and has the temporary patch. The data was loaded into the capped nodes, which took 5 minutes, and 2 more until all had their subjects. Each run lasted 25 s, and began a few seconds after the last.
No check or write failed, and steal was about 0.1 or less.

| Checks a second | Meanwhile | p50, p99, p99.9 ms | `new-enemy`'s p99 in the five regions | Servers' cores |
|---|---|---|---|---|
| 2,000,000 | | 2.1, 6.3, 17 | 9 to 13 | 14.4 |
| 2,000,000 | Every node saved its skeleton, and `perf` ran | 2.3, 10.3, 29 | 12 to 26 | 16.5 |
| 2,000,000 | The saves ended. Two changes were off | 2.1, 13.8, 36 | 10 to 27 | 14.8 |
| 2,000,000 | Merges | 2.1, 11.6, 30 | 10 to 21 | 15.0 |
| 1,500,000 | Merges | 1.9, 4.5, 15 | 8 to 20 | 12.1 |

## Measured afterwards

**All of the peak is answered on under 16 cores, but the benchmark's verdict on all three runs is "missed".** This is 7cdaa14b, with a seed that nothing was tuned to:

    CAP=memory TUPLES=200000000 SEED=8317 scripts/measure/peak.sh 2000000 2000000 2000000

Each run lasted 30 s, had 20,200 writes a second, and had 150,000 answers verified. None was wrong, and no check or write failed. Each node's cap was 2,536 MB.

| Run | p50, p99, p99.9 ms | Worst region's p99 | `new-enemy`'s p99 in the five regions | Worst second; seconds over 10 ms | Servers' cores | Generator's |
|---|---|---|---|---|---|---|
| 1 | 2.1, 6.3, 26 | 7.5 | 8.1 to 19.1 | 23; 6 | 13.7 | 7.7 |
| 2 | 2.1, 8.1, 27 | 8.6 | 8.3 to 27.5 | 26; 9 | 14.8 | 7.7 |
| 3 | 2.3, 22.5, 51 | 25 | 17.8 to 38.8 | 45; 24 | 15.2 | 8.3 |

In the first two, every other class held 10 ms in every region, and `new-enemy` missed it in three. In the third all missed. The generator was about 1 ms late at p99, and the links took 0.7 cores.

The host withheld about 8 cores during the load, and almost nothing in the last 200 s. So the third run's tail is ours. We did not find its cause.
Both sets at this size got worse as writes added up, so **a longer run would probably look like the third**. We suspect merges and saves, collections that come more often as the delta fills, and voters' bursts on the nodes' cores.
The last three changes made no difference that these runs can show.

## What is left

- A collection still stops the thread for 7 ms or more, and under the cap there is one every 10 to 15 s. Go's sweeper does not let it read sockets either.
- A merge's read that misses the page cache keeps the processor, for up to 19 ms.
- Saving a skeleton of 1 GB takes about a tenth of a core while it lasts. At this rate of writes one is due every 200 s.
- The generator takes 3.7 µs a check, against an aim of 3. Drawing a check is 0.5 of that, and its packets about 0.8.

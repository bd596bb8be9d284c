# One governor

## The problem

Six places paced background work, and none saw how long checks waited. The only signal was "over 50 checks a second". It gave merges and imports a share guessed from the process's CPU time, and copies of slots 4 MiB/s.
Scans, watches and large bulk checks were paced by what they returned, or not at all. So eight clients that read by an id's prefix failed nearly every check of another key, while a refill beside 100 checks a second took 72 s in place of 1.8.

The cause of the first is in Go's scheduler. It has no priorities, and polls the network only when a processor has nothing to run, or every 10 ms. `runtime.Gosched` does not help, since the goroutine stays runnable.

## Options

| Way | Result |
|---|---|
| A share of the cores, steered by the delay that checks report | Not built. It is late by one interval, so each flood begins with a bad one. It leaves cores idle, and puts a store on every check's path |
| A fixed number of slots for workers | Not built. A worker that blocks on a disk or a client keeps its slot, and nothing says when it has stopped running |
| **Wait in the network poller before each slice** (364c983) | Chosen. One goroutine writes a byte to a pipe and waits for it, as a socket's reader would. It wakes only when a processor has polled, and then admits one slice. That is a priority, so there is no share to steer, and a blocked worker holds nothing |
| The same, but always keep one processor free (178e006, `TRIAL=reserve`) | On two cores at 60,000 checks/s, p99 beside readers fell from 6.9 to 5.6 ms, but importers got 8,500 rows/s in place of 32,600, and no scan ended. Lost |
| The same, and `sched_yield` after each slice (178e006, `TRIAL=yield`) | Threads waited 8% of the time in the kernel's queue, so we guessed that a woken thread lands behind a slice's. Side by side p99 was 10.9 against 8.1 ms beside importers, 16.6 against 9.8 beside costly checks, and 7.0 against 62 beside resumers. No steady gain. Lost |

A trip through the poller costs 3 µs. It is skipped if `runtime/metrics` shows a free processor and no slice waits, which costs 0.18 µs. A check does neither.
The trip's deadline is the least share: when it passes, a slice begins anyway. The trip's length is also how long a check would queue, which is the signal for writers.

## Results

One node on two cores of a 32-core virtual machine, 2 million tuples, single runs of 9 or 20 s, eight at a time, with `scripts/measure/one-node.sh "CROWD=KIND:CLIENTS --rate RATE"`. Neither build used a profile.
The figures are another key's p99 in ms. The first two columns are at 60,000 checks/s, while the host was taking 3 to 5% of the virtual CPUs' time. The last two are at 100,000, which is 40% of the top rate, with the port's and the evaluator's later changes.

| Beside | 0d57b4c | 713fdad | b92dff9 | Ten times as many |
|---|---|---|---|---|
| Nothing | 7.7 | 7.3 | 5.3 | |
| 8 readers by prefix | All failed | 6.9 | 8.4 | 6.1 |
| 8 deleters by prefix | All failed | 8.4 | 7.7 | 7.2 |
| 200 readers | | 7.2 | 5.0 | 11.9 |
| A write with 50 such preconditions | All failed | 6.7 | 5.9 | 8.8 |
| 200 watchers of 1,000 filters, at 9,500 updates/s | All failed | 9.4 | 6.4 | 1.3% failed |
| 200 watchers that resume a million updates back | All failed | 2% failed | 41, and 62 in another run | 6.3, and none had caught up |
| 16 importers | 4% failed; 20,700 rows/s | 10.9; 32,600 rows/s | 10.0, and 8.1; 42,000 rows/s | 9.2 |
| 200 costly checks | 17% failed | 34 | 12.2, and 9.8 | 2.9% failed |
| 2,000 callers of 300 checks | 91% failed | 14 | 12.2 | |
| 64 writers of 1,000 rows | 12% failed; 62,500 rows/s | 12.2; 28,400 rows/s | 0.9% failed; 85,900 rows/s | 8% failed |

On four cores, 200,000 checks/s beside 25 s of `onboarding` had a p99 of 8.4 ms. The top rate there was about 550,000.

A refill of 8 million tuples between two nodes of four cores (`scripts/measure/refill.sh`) took 1.9 and 2.1 s idle, 2.2 s beside 50,000 checks/s, and 1.9 s beside 250,000. The checks' p99 was 5.8 and 5.5 ms.
Before the evaluator's change the same took 2.2 s idle, 3.6 beside 40,000 and 6.2 beside 200,000, with a p99 of 10.6.

## What each change gained

| Change | By itself |
|---|---|
| Scans take a step for each 64 rows examined | From every check failing to a p99 of 12 ms, on a busy machine |
| A scan compares ids before it makes strings of them | The node's peak memory beside 8 readers fell from 1,105 to 442 MB |
| A read reserves 40 rows until it has found some, and not 1,250 | 2,000 readers are not refused for memory |
| Watchers share stretches of the log, and filters are indexed | Beside 200 watchers, from every check failing to 28 ms on a busy machine |
| Watchers read 256 KiB of the log at a time, and not 4 MiB | The longest step of reading and decoding fell from 28 to 14 ms. The tail did not move |
| A watcher gets the stretch that it waited for (b748b55) | From no watcher catching up in 10 s to 17 million updates passed a second. They had looked it up again after their next turn, by when it was forgotten, so the log was decoded 16 times |
| Large requests are decoded in pieces | Beside 16 importers, from 20 to 11 ms on a busy machine. The port changed between those runs too |
| Large bulk calls begin in order, and a crowd is refused | 2,000 callers got 168,000 checks/s in time, where 8 got 192,000. With 0d57b4c that was 99,000 and 227,000. A later run had 98,000 and 136,000, with 8,000 refusals a second |
| The disk reads of costly checks have a paced queue of their own | That was the unknown cause behind costly checks: their thousands of probes ran unpaced, ahead of plain checks' reads |

## Wrong guesses

- We first had a bulk call wait for its turn when its headers arrived. Uploads interleave, so all had passed by the time that their bodies came, and 5,600 checks/s were in time. The turn is now taken between the body and its decoding.
- The writers' least limit was first a quarter of a core, and `pemba serve` divided that by four. It came to 6,000 writes a second, so a few late checks could have cut the customer's peak. Raising it to 25,000 is why the writers' row got worse: each lane of the log got the whole limit. Larger writes now get a third. On a shared machine at 60,000 checks/s, 64 writers then had 46,000 rows/s, and p99 was 9.5 ms.
- We expected that a lone worker would lose a fifth of its time to waking threads. The test for a free processor avoids that.

## The network

Small virtual machines stall every connection between two of them from a few MB/s, which was the reason for 4 MiB/s ([gentle-copying.md](gentle-copying.md)). A sender now times an empty call to the receiver every 10 ms,
and cuts its rate to 0.6 when that is 3 ms late. On a simulated wire of 6 or 100 MiB/s it uses over 70%, and 98% of frames queue for under 8 ms. It has not been run on those machines.

## The port onto 0388a78

Everything above describes 3be771b, whose separate commits were lost. This part describes the product.

### What it replaced

| What gave way to checks | Now |
|---|---|
| A share of the cores guessed from CPU time, for merges, imports and loading | Slices of the classes `Upkeep` and `Imports` |
| The number of merges at once, taken from that share, and a special case for overdue ones | Half of the cores, in slices. Overdue work is the class `Urgent` |
| Pages of long reads, on a quarter of the cores | `Reads` |
| Turns for sparse scans, on half of the cores | `Reads`, or `Writes` for a deletion |
| A lookup's free pages, and a semaphore for those | `Reads`, whose short calls have a line of their own |
| A test of whether a watcher's batch was brief | `Watches` |
| Long passes, with their own slices, sleeps and count of cores | `LongChecks` |
| Three fixed rates for copies of slots | `Upkeep`, and one measured rate for each link |

The classes' rules are one table, in pace/class.go. The rules for memory are another, in budget/kind.go. They are not joined, because memory keeps lookups, reads and exports apart, and has no row for upkeep.

Six places admit a write. **They did not become one**, since each guards something else. Only one judges the processors, and it asks the governor.

| Place | What it guards |
|---|---|
| The budget for requests | The node's memory |
| The node's door | How much is under way in the log |
| `Store.WriteLimit`, which the leader keeps to | The processors, from `Governor.Cores(pace.Writes)`, and the debt of merges |
| The voter's queues | The voter's memory |
| The hold on large writes while nodes trail | The nodes' freshness |
| `Store.AwaitRoom` and `AdmitImport` | The delta's memory, and the depth of layers |

Two more things still yield by themselves: the port's turns, which share it between floods of checks, and the turns for compiling schemas.

### What the port changed

All figures here are single runs of 8 to 10 s on a busy machine. One node had two cores and 2 million tuples.

| Change | By itself |
|---|---|
| Long reads go oldest first, with one slice in eight going round | Of 200 scans, 67 ended in 16 s beside 30,000 checks/s. In 3be771b none had in 20 s |
| A key's classes share that key's time | A key gains nothing by mixing calls. Only a test shows it |
| Shared stretches, and indexed filters | At 30,000 checks/s, failures fell from 97% to none beside 200 watchers, and from 63% to none beside 200 resumers |
| Watchers take equal turns, whatever each has used | Resumers passed 39 million updates a second in place of 3.3 million, and p99 fell from 31 to 8.8 ms. Whoever had read a stretch was made to sit out, lost the others, and then read everything alone |
| A large write's updates are converted in slices | Beside 640 writers at 75,000 checks/s, failures fell from 20% to 5% |
| Larger writes get a third of the limit | From 5% to none. The writers got 13,400 rows a second in place of 20,000 |
| The least share counts what slices took | In a simulated flood, steps of 2 ms got 0.25 of four cores, where they had got 2 |

A watcher pays for a stretch as if it had read that itself, and lets go of it before it sends. So the fixes for watchers' memory stand as they were. In 3be771b a key paid once, and a stalled client held the stretch.

We landed the governor a few commits before the stretches, and expected it alone to protect checks from watchers. It did not: a watcher's step was a whole batch, and the least share began one every 2 ms however long they took. That is how the last row was found.

### Beside 0388a78

These runs were at 50,000 checks/s, in the order new, old, new. The new build also had the port's poller and the history as files. The machine's load was about 150 on 32 cores, so the node got only one or two of its cores' worth.
The figures are p99 in ms, or the part of the checks that failed.

| Beside | 0388a78 | New |
|---|---|---|
| Nothing | 17 | 12 and 11 |
| 200 scans | 8% failed | 23 and 14 |
| 16 importers | 83% failed | 29 and 20 |
| 640 large writers | 15, but only 7 of their writes ended | 108 and 155, and 161 and 125 writes ended |
| 200 resumers | 59% failed | 15 and 29. In the second run none caught up |
| 200 watchers, at 5,000 writes/s | 99.6% failed | **12% failed**, and 133 |

The watchers' row is a miss. The node was getting 0.9 to 1.0 cores, and the checks alone take 0.9.

With write batches, two more runs beside the watchers failed no check, and had a p99 of 24 and 56 ms. With batched evaluation too, one run of each row failed none: p99 was 10, 13, 22, 23, 21 and 20 ms, in the table's order.

A refill of 2 million tuples between two nodes of one core took 2.7 s idle, 8.4 s beside 200 checks/s, and 12.9 s beside 15,000.
On two cores each, it took 1.1 and 1.2 s idle, 5.5 and 6.8 s beside 200, and 5.3 and 7.6 s beside 20,000. No check failed in any of them.

The link is what slows it, since on that machine an echo often waits for a processor. Cutting the rate only after two late echoes in a row gave 1.5 s beside 200, and 3.5 s beside 20,000.
But frames then queued for 15 ms on the simulated slow wire, where the bound is 8. Checks come first, so it lost.
### Nodes that stop serving under `large-writes`

`pemba chaos --seed 15003 --fault large-writes` passed its one short run on four cores. On one core all 15 nodes stopped serving, and so did all 15 of 0388a78's. So it is no regression.

A build that logged each second showed why. No node ever waited for merges. In 1,196 of 1,339 samples of a stale node, it had applied every record that it had received. Each node was getting about 5% of a core.
A write of 16 MiB then took over 10 s to be committed and delivered, the records with later times were behind it, and voters held elections. That is [the slow link's fault](bugs/large-write-on-slow-link.md), with a slow processor in place of the link.
No governor can mend it, since following the log never gives way. The earlier failures under `write-flood` and `hoard` were not reproduced.

## Left

- Beside 640 large writers no check failed, but p99 was 23 to 155 ms. Applying their records is not paced, and one collection took 467 ms.
- A step of over 4 ms is charged as 4 ms, since it cannot be told from a wait. Such steps can still pass the least share.
- A link takes a late echo for a full network, so on a machine that is short of processors a copy falls towards 2 MiB/s.
- A slice is only as short as its longest step. A large allocation faults its pages for 10 ms or more, and nothing paces the collector. Beside 200 resumers at different places in the log, reading and decoding it allocate 1.3 GB/s, so there is a collection of 150 ms every 1.5 s. We think that it is also the tail beside 2,000 watchers, whose two million filters it must mark. Holding slices back while it marks was not tried. One index over all watchers' filters would shrink both the heap and the matching.
- A scan that is slow because it is paced looks like a slow peer, so it is also started in the next cell. There it is paced too.
- Reading by a prefix examines the whole type, because rows are in the order of their hashes.
- Merges that are merely worthwhile still rest for nine tenths of the time. That saves work, and does not protect checks.

## What the review found

A second reader compared the port with the earlier fixes, and found none lost. The test that a copy of slots is paced while either end is busy had gone with the old limits, and is back as `TestATransferIsPacedOnlyWhileEitherEndIsBusy`. The least share of background work has halved, and the store still waits for its slices while it holds the lock that applying the log to disk needs.

## Timed by itself

efee59b, which lacks the later changes to the writers' limit and to long steps. One node on two cores, 2 million relationships, 40,000 checks/s, seed 74. [The port](port.md#method) gives the method.
No check failed. The first three rows were verified, and no answer was wrong.

| Beside | The checks' p99, ms | What the crowd got, a second |
|---|---|---|
| Nothing | 5.16, 2.38, 4.22 | |
| 8 readers | 6.09, 5.78, 5.16 | 2.6, 3.4, 3.0 scans |
| 200 costly checks | 8.59, 5.78, 6.72 | 32, 51, 40 checks |
| 16 importers | 11.88, 5.94, 7.34 | 35,100, 53,100, 48,000 rows |
| 64 writers of 1,000 rows | 52.5, 125, 19.1 | 47,700, 58,200, 57,400 rows |

In the first and third runs the host withheld 3 to 4% of the 32 cores' time, and the generator ran about 1 ms late. Large writers broke 10 ms in the calm run too.

**These runs have no figures from before the governor beside a crowd.** By mistake, 6c22bb9 was run with its own script, which knows no crowds. Beside nothing, and so on an emptier machine, it had a p99 of 2.46, 2.30 and 2.07 ms,
and 51,405, 52,380 and 60,033 checks a CPU-second against 42,320, 53,077 and 48,795. That neither shows nor rules out a cost to plain checks.

## Details that the manual leaves out

- A merge that has plenty of time takes at most an eighth of a busy node's cores, even if more are idle. That leaves the rest to other processes on the machine, such as a voter.

# What the whole peak's slow checks waited for

## The problem

One region of the peak held 10 ms, and [the whole peak did not](holding-the-peak.md#the-whole-peak): 56 of 360 seconds were slow, and nothing said why. The suspects were the voters, the one disk, huge pages, a merge's installation and the generator.

## Finding the causes

We ran `TUPLES=80000000 SEED=7501 scripts/measure/peak.sh` at 3ec95a71, on an otherwise idle virtual machine of 32 AMD EPYC cores. `perf` sampled every core, and recorded each wait for the disk.
A throwaway variant of `tools/stalls` listed the gaps in which a node's core answered nothing, and named each gap by its process, goroutine and innermost function. Under `perf`, p99 was 21.9 ms, and 19 million of 720 million checks took over 10 ms.

| Those waited for | Share | Notes |
|---|---|---|
| **A voter's Pebble, on the node's core** | **52%** | Every 13.7 s, and worse every 27 s, in all five regions at once |
| A voter's other work, on the node's core | 11% | The index of keys 2.3%, the collector 2.4%, and the rest its ordinary work |
| Nothing that we could name, or an idle core | 12% | |
| The host | 7% | About a dozen pauses of 30 to 60 ms, of most cores at once |
| Writing a file of the skeleton's changes | 5% | A megabyte in one step, which took 12 ms |
| Merges | 2.6% | |
| Collapsing huge pages | 2.1% | 14 ms, once in 46 s on each node |
| The node's collector | 1.6% | |
| Following the log | 1.5% | |
| The generator's sweeper | 1.2% | |
| The node's own Pebble | 1.1% | |
| A wait for the disk | 0.7% | Probably chance: a sync is often under way |

**The disk was not the cause, though we had thought it the likeliest.** Nor was a merge's installation.
Every voter has the same log and the same write buffer, so all five flush in the same instant, and compact after every second flush. Each then wants a whole core for some tenths of a second.
The kernel shares that core equally with a node that needs three quarters of it. The nodes' cores were 83% busy, so a node needs five times a stall's length to catch up.

The samples also had a fault of their own. They were a millisecond apart, as a node's ticks are, so they showed one part of the tick many times in a row, and found 13,000 idle gaps that we do not believe. `tools/stalls` now samples every 618 µs.

## The voter

| Option | Outcome |
|---|---|
| Give the voters cores of their own in the benchmark | Rejected. It would make the benchmark easier, and small clusters do put a voter beside a node |
| A log of our own, in files that are only appended to | Not built. It would save at most 0.2 of the servers' 17 cores, for a new stored format under every promise |
| A lower priority for the background threads | Not built. A voter mostly has one of Go's processors, which such a thread would hold while it waited for a core |
| **Rest for 2 ms after each quarter of a millisecond, until the next write buffer is half full** | Built, as `disk.Spreader`. Opening, closing and freeing space do not rest. The index of keys rests alike while nothing waits for it |
| **One level below level 0** | Built. See the next table |
| End each table where the entries end, and move it down whole | Tried, and not kept. Tables of 32 MB must be rewritten whenever the log is cut inside one, which a full disk could not do |

These are 576 MB of entries with regular cuts, once each.

| | Written to tables | CPU, s |
|---|---|---|
| Before | 1,531 MB | Not comparable |
| One level | 1,074 MB | 6.0 |
| And tables that end with the entries | 1,055 MB | 5.7 |
| And tables of a whole flush, moved down | 670 MB | 4.0 |

## The node and the generator

| Change | Its cause |
|---|---|
| On a node with one thread, a write to a file goes in pieces of 64 KiB, and writes that follow each other closely take turns with checks | A page that the virtual machine has never used costs about 12 µs. One rule in `disk.Local` covers the skeleton's changes, and Pebble's flushes and compactions |
| Slow huge pages may take one part in 30,000 of a busy node's time, in place of one in 2,000, and only their excess over 2 ms counts | The old ration was set for p99. It gave a node only 70 MB of huge pages in six minutes, so little is lost |
| The generator's sleep has a deadline in Go's timers, as the node's port has | The sweeper kept its only thread from the poller for 10 ms. That was the generator's lateness, and not the service's |

## A second look

With those changes, and the new evaluator, we ran a shorter peak under `perf`: 20 million tuples, 640 MiB for each node, seed 7503, and three minutes judged. **Its host withheld a whole core on average, where the first had withheld a fortieth.**
So its p99 of 16.6 ms says little, and only the shares compare. The voters' Pebble fell from 52% of the slow checks to 10%, and the skeleton's changes from 5% to 0.4%. Queueing with no stall rose to 46%, and the voters' other work to 25%.

The run also tried two of the kernel's settings, in turn for ten seconds each. We kept neither, since the host's noise was larger than any difference.

| Setting | Slow checks that waited for a voter | The median second's p99, ms |
|---|---|---|
| None | 1.28 million | 11.9 |
| Nodes ask for slices of 0.5 ms, which lets them take a core back sooner | 1.19 million | 13.8 |
| That, and voters are `SCHED_BATCH`, so that they take no core when they wake | 1.03 million | 9.2 |

In both runs, nearly all merging was done in spells of over 100 ms in which the core never rested. That is by design: [the governor](governor.md) lets no time go unused. But it sees only its own process.
All nodes follow one log, so they merge at about the same moments, and a voter then finds no idle core. So a merge that only the delta's size calls for now takes at most an eighth of a busy node, until the delta is a tenth over its budget. The peak's merges need a twentieth.

**No gain is shown for that by itself.** Two nodes and a voter shared two cores of a crowded machine, at 50,000 checks and 10,000 writes a second, in alternate runs of 45 s.
Without the change p99 was 88, 175 and 3.6 ms, and some checks failed in the first two. With it p99 was 12.8, 6.9 and 6.3. The machine's load fell from about 100 to 30 meanwhile, and the last pair was the quietest.

## The cost of a write

These are from the same samples. Twenty nodes each follow 20,000 writes a second.

| Part | Cores | µs for each write on each node |
|---|---|---|
| Decoding, applying and writing rows | 1.49 | 3.7 |
| Merges and joins | 1.06 | 2.7 |
| Folds, sweeps and hubs | 0.43 | 1.1 |
| Saving the skeleton and its changes | 0.25 | 0.6 |
| Receiving the log, and looking at the disk | 0.14 | 0.3 |
| **In all** | **3.37** | **8.4** |

In the second look, with the changes below, folds took 0.24 cores in place of 0.37, and all those parts 3.1. That run had a quarter of the data, and a slower host.

**The aim of 5 µs is missed.** We read each part again for a cause at its root, and found one, in folds. The rest is flat: no function has over 0.45 µs, and the [earlier](write-path.md) [entries](merge-stalls.md) took what prefetching gives.
The gains below are ratios to an unchanged function in the same profile, on a busy machine, from one run each.

| Change | By itself |
|---|---|
| A fold passes over the chains that are not due. Four in five are not, since an edit waits for four ticks, and each had cost two locks and two waits for memory. It goes down the others' chains together | Folds fell from 0.98 to 0.77 of the store's part of applying, in a directory sync |
| A fold copies the edits that stay as words, without decoding them | From 0.77 to 0.56 |
| Applying prefetches the room for edits, and the entries of the subject's end | The skeleton's part fell from 0.90 to 0.79 of the store's |
| A merge deals a slot's rows to buckets before it sorts them | Sorting fell from 0.13 to 0.08 of copying the base, which is 2% of a merge |
| The size of the delta's files is counted as it changes | 0.08 µs a write, by the profile above |
| A voter prefetches keys only once a search has been slow | 0.045 cores in all, by the same |
| A voter prefetches the buckets in memory of a batch's keys | Adding a key fell from 1.5 to 0.9 µs |

| Not built | Why |
|---|---|
| Copying a base's blocks whole | Two anchors in five change in each merge, so no block is unchanged |
| Rarer merges | The delta's budget sets them. An edit takes 48 bytes, of which 32 are its two IDs |
| Rarer saves | 16 million changes in place of 4 would save 0.4 µs, and add up to 12 s to a restart |
| Folding busy objects less often | Checks read those objects most, and pay for each edit that is not folded |
| Hashing names once, at the leader | It saves 0.4 µs, and adds about 50 bytes to a write of 147 in every log and on every link |

## Garbage

**The aim of 1 MB a second is missed, and we chose to miss it.** A node makes 3.9. By arithmetic, about 1.1 is the new lists of merges, and 1.3 the delta. The copies' chunks are most of the rest.
All three are read without a pin, by lookups, passes and replies to peers that keep slices for as long as they like. Reusing them is the likeliest way to allow the wrong user.
The gain would be small: the collector takes 0.007 of the nodes' 14.8 cores, and was behind 1.6% of the slow checks.

OpenFGA's generated code keeps 24,000 objects alive. In a program that has nothing else, they add 1.4 ms to a collection. A node's marking takes 16 to 19 ms, once a minute.
Dropping them needs a fork of that library, or a converter that reads its parse trees, so they stay.

## Refused writes

[One run](key-index.md) had refused 7,965 writes, and we had blamed its stalls. On two nodes at 20,000 writes a second, we stopped each node and then the voter for 0.8 s, and starved a node's core for 4 s. **None of those refused a write.**

But every such run refused about 20,000 writes in its first three seconds, all at the node that `new-enemy` delays, and none without that scenario. The delay of 300 ms begins with the run.
The [door](write-door.md) learns a longer route by a millisecond for each probe, so it takes the delay for a queue, and 10,000 new writes a second for a flood. That is the likeliest cause of the 7,965, whose run we no longer have.
It has since been [mended](bugs/longer-route-taken-for-flood.md).

## A directory sync

The sync was sent by another program, so the verifier had to read its 12 million rows back through Watch. It is now `pemba bench --sync-rate`, which tells the verifier its revisions.
It checks 1,500 of its groups with their writes' tokens, for a member and for an outsider, and reads those groups back after the run. Each write now makes a group of its own, where two had shared one.

These are two runs of `TUPLES=20000000 SEED=7502 WARMUP=15s DURATION=60s WRITE_RATE=10000 scripts/measure/region.sh "200000 --sync-rate 200000"`, side by side on the host of the second look. The deltas began nearly empty, and the second run was profiled.

| Updates saved a second | Writes of the sync refused | Checks' p50, p99, p99.9, ms | `new-enemy`'s p99 | The four nodes' cores | Verified; wrong |
|---|---|---|---|---|---|
| 126,000 | 37% | 1.9, 6.4, 20.6 | 10.9 | 3.32 | 153,785; none |
| 102,000 | 49% | 1.9, 5.8, 11.9 | 11.9 | 3.20 | 152,448; none |

**The target of 200,000 is missed.** No check and no ordinary write failed. The governor held the sync back, and was right to: in the profile, 102,000 updates a second took about 27% of each node, and all else 53%.
So 200,000 would need a little more than the four cores, before most of its merges. Half of the peak's checks cost far more than half, since a tick's packets and wake-ups are the same.

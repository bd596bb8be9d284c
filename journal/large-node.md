# A whole node of a billion tuples on 16 cores

## The problem

Large machines are the cheapest way to serve 30 billion, but no whole node had run with over five threads or a large heap. `scripts/measure/large.sh` now does that, with five-byte links forced by the linker.
The aims were 1.5 million checks and 20,000 keyed writes a second within 10 ms, saves under 20 MB a second, and full speed within 30 s of a SIGKILL.

All runs below were on a quiet virtual machine of 32 AMD EPYC cores, without AVX-512. The node had 16 of them, and 31 GB of `--memory` at a billion. The Go client sent plain `quillhouse` traffic over loopback, to one node with one voter.

## The runs

| At 1 billion, once each | Warm after | Judged | p50, p99, p99.9 ms | Cores | Saves, MB/s | Verified, none wrong |
|---|---|---|---|---|---|---|
| No saved skeleton, and the first save beside the checks | 75.5 s | 180 s | 2.3, 4.7, 7.7 | 8.7 | 16.5 | 100,028 |
| After a SIGKILL | 20.3 s | 30 s | 2.3, **110, 235** | 11.8 | 0.3 | 20,006 |
| The same, with an empty page cache | 23.0 s | 30 s | 2.3, 4.5, 8.1 | 10.9 | 0.3 | 20,026 |
| The same, from the page cache, at 2.4 million a second | 20.9 s | 15 s | 2.7, 5.0, 9.5 | 14.6 | 0.6 | 5,136 |

No check or write failed. The process took 28 to 31 GB. At 250 million, before most of the changes below, 1.5 million a second took 7.3 cores with a p99 of 5.0 ms.

**One restart of three missed 10 ms,** in two seconds of its 30, and we do not know why. A restarted node spends three cores for its first half minute on the lists that the skeleton spares, and on numbering the others. That allocates 250 MB a second, and is the suspect.
**No run was sustained.** This node's delta takes about 40 minutes to fill, so none saw a cycle of merges.

We had expected locks on the check's path to stop 16 threads. None did: a check cost 4.98 µs at 800,000 a second, and 4.86 at 1.5 million. All the obstacles were in background work.

## What was in the way

| Obstacle | How we knew | Change | Gain |
|---|---|---|---|
| Once slices had queued, the governor began one for each trip through the poller | A load used five cores of 16. A trip takes about a fifth of a slice, and a simulation with that figure gave exactly 5.0 | It also begins one for each processor that is free | 0.9 million rows a second at 250 million, and 2.8 million at a billion. The second had 32 threads as well, so this is not the change by itself |
| A restore decoded on one core | 18 s at a billion, in `tools/bigskeleton` | One goroutine reads, and one for each core makes records. The format is unchanged | 6.7 to 11.2 s, while all cores were also loading lists |
| It was handed single blocks | Its reader took 4.9 s at 250 million, waiting behind the lists' loaders | Runs of 256 KB | Not measured by itself |
| One goroutine touched all new memory | [first-reading.md](first-reading.md) | Up to one for each core, as the graph grows | Not measured by itself |
| Lists were numbered on one core, and only after the spared ones had been loaded | Reading the code | On all idle cores, and first | Not measured by itself |
| An import into an empty graph had one bank | [first-reading.md](first-reading.md) | A graph that an import multiplies by eight is replaced | Not measured by itself |

Our first guesses at the slow load were the compressor's concurrency, the one gRPC connection and the syncs of the spill. A dump of the goroutines showed workers waiting in the governor beside idle cores.

A start is now bound by making lists from rows, of which a fifth is hashing names. That is 270 s of processor time for each billion, so 30 billion would take about two minutes on 64 cores, if the disk gives 6 GB a second.

## The first reading on 32 cores

| `tools/bigskeleton`, five-byte links | Seconds | Million tuples a second | A check, µs |
|---|---|---|---|
| 1.5 billion, with only the supply of memory changed | 57.5 | 26.1 | 2.3 |
| With one pin for each block in place of each group, a buffer that is reused for packing, and labels written by the crew | 45.0 | 33.3 | 1.4 |
| 12 billion, with the crew's nodes allocated in blocks too | Over 500 | About 24 | Not reached |

The pins' one counter took 6% of all processor time, and 60% of the waits for locks were for the allocator's. The two runs were on different hosts, and the first waited for its host 12 times as long, so some of the gain is noise.
**The run of 12 billion was stopped by our own limit of 500 s,** eight seconds after its last table had been staged, so no check was timed or verified at that size. Its 943 million groups and folders took 39.1 GB, and 288 s.
Of those, 72 s lay between the groups' table and the folders', where the groups are written and labelled. Its cores waited 658 s for their host, which had to find 100 GB of new memory.

**So 40 million a second was missed.** A reading takes 560 ns of processor time a tuple, so 32 cores could reach 57 million a second. What keeps them from it is that all staging stops during a flush, and that the flush is bound by the writer's 7 ns a tuple.
Staging beside the flush was not built: it doubles the staged memory, or the number of flushes, and a node now seldom reads at all ([copied-skeleton.md](copied-skeleton.md)).

## Thousands of types

Each type with any object had its own blocks, of 16 to 48 KB, so 40,000 types took 1.4 GB. Past a bank's 32nd type, each type's first 256 objects now go into shared blocks.
Smaller first blocks would have changed the arithmetic of every lookup. Sharing changes only who gives out a number, and a schema of up to 32 types is as before. A test holds 4,000 types of one object to 500 bytes each. No whole node was run with such a schema.

## Not done

Numbers still have 32 bits, which serve about 45 billion tuples. [link-widths.md](link-widths.md) has the design for more.

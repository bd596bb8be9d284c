# The skeleton, and a search in place of closures

## The problem

At 4706286 three gaps had one cause. `mesh` answered none of 5,000 checks/s in time, because closures were derived under the lock that the
log needs and were wiped when full. A fifth of checks in a wide cell took two rounds. And copies of other nodes' nesting took four times
as much memory as a node's own lists.

## What was built (b7a30ca)

Every node holds the links between inner objects. An object is a number; its links are one sorted run of 32-bit words, each a lane
(its kind) above the number of the far end. An edit goes on a chain above the record, and is folded in after 4 s.

The forms that were weighed:

| Form | Why not |
|---|---|
| The number is the record's offset, so that a hop is one cache miss | A link may name an object whose own record has not arrived, and whose size is unknown. That needs two passes over the owners, or 650 MB of staging at 200 million. Any compaction renumbers everything. Not built |
| Copy a record on each edit, and chain the old versions | A group of 500,000 subgroups, edited 1,000 times a second, would copy 2 GB/s. Not built |
| One packed base, rebuilt whole | Twice the memory during a rebuild, under a cap that has no room for it. Not built |
| **Pages of 1,024 objects, appended to and replaced one by one** | Two misses a hop. The collector frees a page once its last reader has left, so there is no reclamation of our own |

A reader checks only once, at the end of its pass, that its revision is still above the oldest one kept. So no record carries a range.

## Numbers against whole IDs

The other side of the trade-off is to hold every slot of the inner tables as segments. It was not built as a transfer, but one node of 4706286 is
exactly that form: all inner lists, with whole IDs, read in place and prefetched by the scout. Four cores, 20 million, one run each on a shared machine:

| | Lists of whole IDs (4706286) | Numbers (b7a30ca) |
|---|---|---|
| `quillhouse`, bulk, checks a CPU-second at 300,000/s | 98,700 | 114,600 |
| The same, single, at 200,000/s | 63,400 | 66,800 |
| `mesh` at 100,000/s | Collapses at 5,000 | p99 4.2 ms |
| Bytes for each tuple of the whole | 3.1 (the design's estimate), with no way upward and no labels | 3.1, with both |

So numbers bought the upward links and the labels for nothing, and no memory. **Our wrong guess was that links are what takes the room.** `quillhouse` has 1.57 million
inner objects for 2.47 million links at 20 million, so the objects do:

| Part | MB at 20 million, by arithmetic |
|---|---|
| IDs, 16 B each | 25 |
| Entries, 8 B | 12.6 |
| Dictionary | 7.9 |
| Links, both ways | 8.7 |
| Groups' upward entries and labels | 8 |

The first version took 67.4 MB (3.4 B). Holding a single link in the entry itself, and sizing the dictionary after the fill, gave 62.2 (3.1 B). The target of 2.5 would need
32-bit entries and labels as well, which by arithmetic reach only 2.7. The IDs alone are 1.25, and identity needs all their bits.

## Searching

One breadth-first search covers folders and groups together, so the groups of one folder load while the next folder does. It replaced a shallow pass, a deep pass
and a scout in two stages. Only when the nesting links exceed 32, and four for each of the subject's sets, does it turn to both ends.

Labels are read without a lock while a flood raises them. We first meant to raise children before parents, so that the rule would hold at every instant. That fails twice: on a cycle there is
no such order, and a reader may read the child before a flood and the parent after it. So a search that says "no" checks an epoch, and repeats if it has moved.

A new parent above an old hierarchy would flood its own origin through all of it. It takes its child's label instead.

Loading a level's labels in a loop of their own, so that the misses overlap, took the climb from 29% of a `mesh` node's time to 18%. The descent then grew, and the whole gained 3%.

## Long runs (5453cac)

`bindings` has 4,000 grants on one space, and `grant.read = holder & role->read` is no union, so each grant was walked: 1,259 checks a CPU-second, and 95% of 100,000/s failed.
Whoever is in that permission is a `holder`. So such a *bound* now gets upward links too, and a long run is tested against what the subject can climb to:
31,400 a CPU-second, p99 1.8 ms at 100,000/s. The skeleton grew from 42 to 51 MB.

[hostile-workloads.md](hostile-workloads.md) has what came after, and [skeleton-tests.md](skeleton-tests.md) the planted bugs.

# Lists with the skeleton's numbers

## The problem

In the headline run a node owns 50 of 200 million tuples. Its cap of 2.5 GB leaves, as we first reckoned, 1,350 MB for the skeleton and its own lists. The skeleton takes about 1,050 with subjects, and the documents' lists 635.

We ran a tenth of that: one cell of four nodes, 20 million tuples, and `--memory` of 169 MiB. The node that we looked at left subjects out, and **41% of checks took a round**, although the client knew every owner.

## Options

| Option | Verdict |
|---|---|
| Let subjects push the documents out | Not built. By arithmetic, half of the documents would be on disk |
| A node's own resources as a part of the graph | Not built. It would need its own handling of imports, moved slots and saving. [All resources in the graph](thin-batches.md#resources-in-the-graph) had gained only 6 to 12% |
| [Numbers for the whole cluster](numbering.md) | Not built. They change the log and every write |
| **The tables in memory name objects by the skeleton's numbers** | Built |

That entry had found local numbers worse than none in a wide cell, for the sake of their dictionary. But a skeleton with subjects *is* that dictionary. It never reuses a number, so a numbered list is only another spelling of an immutable
table, and the log need not end it. A list keeps its IDs if it has a payload, over 64 entries, or an object with no number. A merge copies numbered lists as they lie. Whoever is not a batch has the list spelt out, at a load for each entry.

The documents that are checked most are also edited most, so their lists are seldom in place. They get *hot cells* of two cache lines, which checks fill and the log voids.

## What it gained

The same cell, with 177 MiB, at 50,000 checks/s on three busy cores that it shared with the generator. The second figure makes up for Pebble's fixed 8 MiB. We did not keep a run of the old build with it; by arithmetic it lacks room there too. Each is one verified run.

| | Before | After |
|---|---|---|
| The skeleton; own lists in memory, MB | 61; 66 | 98; 37 |
| Checks that took a round | 41% | None |
| Lists that one node had read from disk, part way through | 20,196 | 3 |
| Servers' µs a check | 41 | 23 |
| p99, ms | 19.7 | 5.5 |

**That model was wrong, and the real thing did not fit.** On real machines under the cap, nodes lowered `--memory` to 1,499 MiB to leave a quarter as much for requests. The skeleton and lists then had 1,190 MB, and needed about 1,375.
Of 40 nodes, 29 shed their subjects, and 84% of checks failed. Two changes followed:

- Under a tight limit, a large budget for requests yields up to 192 MiB. By arithmetic the skeleton and lists then have about 1,260 MB.
- Numbered lists that nearly fit may take an eighth more, from the copies. They had been allowed a fourteenth, and only if all of them fitted by sizes that are not known until they are loaded.

A tenth of that, less what `huge-group`'s users take, is 157 MiB. With it the small cell took no round, and the node that we looked at read no list from disk. That was not enough either: [the real size](under-the-cap.md) showed why.

These are µs a check in `BenchmarkEvaluation`, at 20 million tuples, in batches of 32, with 10,000 writes/s. All builds ran at once on one core of a busy machine, and were timed by their threads' CPU clocks.
Two builds that hardly differed came within 2%. Each figure is one run, on the seed that we tuned to.

| | Plain | Uniform | Three scenarios |
|---|---|---|---|
| Before | 2.62 | 2.50 | 3.70 |
| Numbered tables | 2.38 | 2.20 | 3.53 |
| With hot cells | 2.23 | 2.24 | 3.30 |

We had expected a quarter. A plain check visits only 8 objects and follows 10 links, and costs as much in a warm batch of 64 as in a cold one of 24. So its time seems to follow the cache lines that it touches, and no part is over a seventh of it.

## Smaller things

| Change | Gain |
|---|---|
| A batch leaves a subject's edits on top of its links, and no longer copies them all | `library` from 7.3 to 6.0 µs. Nothing on `quillhouse` |
| A plain context is decoded without reflection | Decoding had been 29% of a node's profile on `conditional` |

## A fault that the property test found

The table from a list's tags to actions first had one action for each tag. A kind on the left of an arrow can also name the subject, and then needs two. One of 150 random schemas was denied wrongly.

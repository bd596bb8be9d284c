# 200 million tuples under the cap

## The problem

On [real machines](peak-on-real-machines.md#the-cap), 30 of 40 nodes shed their subjects while they read them. A model at a tenth of the size had fitted, so every figure here is from the real size:
one cell of four nodes, with 200 million tuples and the four scenarios. The kernel capped each node at 2,536 MB, which allows nothing for the scenarios' rows. The machine was busy, and each figure is one run.

## Where the memory goes

The skeleton has 20.7 million objects and 91 million relationships. We had spoken of 50 million memberships, but folders' owners and viewers are subjects' links too, which makes 67 million.
The parts of the skeleton are by arithmetic, and its totals and the other rows are measured.

| MB | Before | After |
|---|---|---|
| IDs, 16 B each | 332 | 332 |
| Entries down, 8 B | 166 | 128 |
| Dictionary | 104 | 106 |
| Subjects' entries; groups' entries up and labels | 37; 70 | 37; 70 |
| Links, 4 B | 345 | 345 |
| **The skeleton, as restored from its file** | **1,054** | **1,018** |
| While it is read from the cell | 1,130 with a ninth of the subjects' links to go. Then it shed them | Never seen above its final 1,045 |
| With edits and garbage, at 20,000 writes/s | Up to 1,144 | Up to 1,092, and usually 1,070 |
| The numbered lists | 304, of which 262 to 270 fitted under writes | 307 to 315, all in memory |
| The most that those two may take | 1,420 | 1,520 |

After seven minutes of 100,000 checks and 20,000 writes a second, the delta had levelled off at 200 MB, and the live heap was 1,820 MB. About 200 of that is in no budget:
the log's window, recent edits for copies, pooled buffers and the unused ends of blocks. The collector had about 300 MB, and ran every 8 s. The process peaked at 2,307 MB, and the page cache had the rest.

**Against the roofline.** Identity needs the IDs' 332 MB, and 91 million numbers of 25 bits are 285 MB, so the skeleton is 1.65 times those two. The lists take 11.1 B a relationship, where 14.5 B was reckoned for a layout for speed and 7.6 for a packed one.

## Four causes

| Cause | Size | Change |
|---|---|---|
| A read tripled the dictionary when it filled, and trimmed it only at its end. A node that shed its subjects never did | About 105 MB | It grows so only within a sixteenth of the budget |
| Each flush of a read replaced most subjects' records. The few that were left pinned every old slab until the sweep | Up to the 270 MB of those records, by arithmetic | A flush that replaces much of a block moves the rest of it too |
| Subjects that had been shed were charged again for the numbers that they had kept, and at 48 B where they take 30 | They never came back | The estimate leaves those out |
| A fifth of the records could be garbage, which pushed lists to disk. Those were then loaded and numbered again at each swing | 43,000 lists read from disk in two minutes | A tenth, in a graph past two thirds of its budget. Lists may also borrow half of the delta's share. Seven minutes then read 3,500 |

Three smaller changes came with them:

- Objects of a type with no relations get no entry down, which saves 37 MB. Our first version lost the hash of an object whose edit made its block's page, and would have denied wrongly once a schema gave that type a relation.
  The random schemas never do that. `TestSubjectsCanBecomeSetsUnderANewSchema` found it, and only after we had made it fail for two planted bugs.
- The dictionary's shards fill evenly, so they all grew at once, and their shared blocks were freed only with the last. Each shard now has sizes of its own. We did not measure that by itself.
- `--memory` was half of a container by default, which could never hold this. It is now all that fits, which is 65% here. The price is less page cache, and less room for one very large call.

## Not built

| Option | Would save | Why not |
|---|---|---|
| Let a read borrow the lists' room | Nothing | It had that room already: the lists were down to 116 MB. That was our first guess |
| One byte for a numbered entry's tag | 27 MB | Another table on every check's path |
| Differences in place of subjects' links | About 60 MB | Numbers follow hashes, so the gaps are wide, and a check could no longer search them in place |

## Results

These have seed 90211, which nothing was tuned to, and offer 100,000 checks/s. Other work had first claim on the servers' cores, so p99 was 15 to 16 ms and says little. All four nodes kept their subjects, and none was killed.

| Run | Outcome |
|---|---|
| From saved skeletons, with 20,000 writes/s for 60 s | No check failed, and 100,986 answers were verified. In the warm-up the lagging node refused 5,282 writes |
| Then `onboarding` for 130 s, under the same cap | The nodes refused no check. Not verified: we stopped the verifier after five minutes of reading the imports |
| A restart with those 219 million tuples and the default `--memory`. Three nodes read their skeletons afresh | All fitted, with 1,124 to 1,135 MB of skeleton and 336 of lists |
| Then `onboarding` for 30 s | No check failed. Not verified. At 225 million tuples a few tables no longer fitted, so the slack is about a tenth |

The first `onboarding` run showed a fifth cause. At a change of schema nothing was spared for up to a second, so subjects' lists pushed the documents' out, and one node read 87,000 lists from disk in the next half minute.
What is spared now carries over to the new schema. The second run read 6,800, all but four of them from its large import on.

**Evaluation may be 3% slower.** `BenchmarkEvaluation` ran at 8 million tuples, with both builds at once on one core. The new one took 1.06 to 1.07 times as long in four runs, and 0.99 to 1.00 in two with the copies of the data swapped.
The old build differed from itself by 4% between those copies. We did not find a cause.

## Still open: a cell without subjects

A cell of four nodes shared one core, with 10 million tuples and 64 MiB each, so that half of its checks took a round. These are single runs of 6 s through the Go client.

| Offered a second | Clients | Deadline | Answered in time |
|---|---|---|---|
| 40,000 | 1 | 3 s | 27,300, with a median of 1.1 s |
| 80,000 | 1 | 3 s | 29,400 |
| 56,000 | 1 | 0.3 s | 11,500 |
| 56,000 | 8 | 1 s | 10,000 |

So its work does not collapse, but its queue is too long, and **90% of its top rate is missed** for short deadlines or several clients. After a flood from eight clients, checks failed for one more second and were slow for another.
From reading the code, we take the cause to be that waiting checks are bounded by their number and not by their time. Each stream may have 4,096 open, which is over half a second of such a node's work.
A lane refuses only while *none* of its checks ends within 100 ms, and some local read always does. The next thing to try is to bound a lane by how many checks it has ended in the last 100 ms.

# A hub with 64 centres

## The problem

`mesh-cycles` and `mesh-tangled` missed 10 ms, above all just after a start. We counted each search's marks in `mesh-tangled`, at 10 million tuples with 4 GB of memory.
[Hubs](hubs.md) ended only 8% of the searches, and a search made 87 marks on average. Making hubs took over a quarter as long as the checks did.

A hub had one centre, so a hierarchy needed one for each band of four levels and each lone link. Together they took 73 to 240 bytes a group, and most were dropped for want of room.
The earlier figures had come from nodes with no cap on their memory. With 800,000 tuples all hubs fitted, and a check took 3.2 µs in place of 7.9.

## The options

| Way | Outcome |
|---|---|
| Only give hubs more memory | Not built. It leaves hundreds of hubs to earn after each start |
| Bits for landmarks as hints, with the way then verified link by link | Not built. It needs no mending, but a way of 14 levels still costs about 40 links, and hints cannot lead round a cycle |
| A distance to each landmark in every group | Not built. That can be mended on cycles, but takes as much memory as the hubs did |
| Bits beside each group's label | Not built. A hierarchy's groups lie in all blocks, so one deep hierarchy would cost every group 16 bytes |
| **One hub for a hierarchy, with a bit for each of 64 centres and one rank for each group** | Built: "skeleton: give a hub up to 64 centres" |

[An earlier entry](hubs.md#mending-a-hub) had put such bits aside, because mending them needs an order without cycles. Any order is *correct*, if a centre passes only along links that go forward in it. So the question was only which order loses least.

The ranks are the reverse of the order in which a search in depth finishes the groups, which leaves out only the links that close a cycle. The search begins at the centres that lie furthest along the links.
So both sides enter a cycle by the same centre, which loses nothing, and every way through that cycle passes that one centre.

At a cut, the far group keeps the centres that its other parents of lower rank have, and what it loses is followed onward. If that takes over 2,048 links, the centres in doubt are given up, and the rest of the hub lives on.
The centres are the places where long searches have passed. A new hub keeps up to 48 of the last one's that were of use.

## What it gained

| `mesh-tangled`, 10 million tuples, 4 GB | Before | After |
|---|--:|--:|
| Searches that a hub ends | 8% | 50% |
| Marks for each search | 87 | 10 |
| The same, in the first 400,000 searches after a start | 89 | 22 |
| µs a check in `BenchmarkEvaluation`, single runs on a busy machine | 7.9 and 9.7 | 3.3 |

The hubs' share of the budget rose too, from a 128th to a quarter of what is free, up to a sixteenth. The two changes were not counted apart. Where all fit, at 800,000 tuples, hubs took 57 bytes a group against 243, and a check 2.6 µs against 3.2.
The `deep` scenario did not change: hubs end 47% of its searches, and a check takes 2.2 µs, both before and after. [Whole nodes](cheaper-visits.md#whole-nodes) were timed with the other changes of that day.

An independent tester (a model) compared 6.8 million checks on real processes with its own evaluator, under cuts, imports, schemas and old snapshots, and found no wrong answer. It did not reach the limits on a hub's size.

## The start

After a large import, labels get their regions from a later relabelling. The skeleton was saved before that, so every start did that work again, about a second of CPU here.
It gave way to checks, and no part could be relabelled beside it. So searches that were costly for want of regions could keep their cure from running. We found that by reading, after a first run that failed 6% of its checks, and have not shown that it was the cause.

Costly searches now buy that relabelling as much time as they take, and a save is due again once worn labels have been replaced. Neither was timed by itself.

# A number means something only in its generation

## The problem

Checks allowed the wrong user in three ways, with no fault: [a hub's set](bugs/hub-outlives-schema.md), [an excerpt's numbers](bugs/swept-group-takes-anothers-members.md) and
[a climb's silence](bugs/ban-missed-as-folder-gets-number.md) each outlived what had given them meaning. Over 60 million answers on random data had shown none. Those tests changed the graph between checks and never inside one,
their schemas kept their types in order, and their halos never gave a freed number to a new object.

## What is kept past a lock

This list comes from reading the code. The rows in bold were wrong.

| What | Keeps | Its generation, and where that is compared |
|---|---|---|
| `skeleton.View` | Vertices, lanes, set indexes | It holds its graph and layout. A graph never reuses a number. `Exact` compares the oldest revision and the subjects' epoch after the reading |
| **A hub's centre and nominee** | A vertex and a set index | `site` holds the plan. `replaceHub` compares it, and `makeHub` asserts it |
| A hub's sides | Vertices | Its layout and first revision, in `serves`. A cut voids it before that is published |
| Sharpening's nominee | Two vertices | It lies in the graph, and has no set index |
| A meeting | Labels, and so "cannot lie below" | The labels' epoch, in `endApart` |
| **A late import's nesting** | The claim that the labels allow for it | [It was set aside with another import's](bugs/late-import-lacks-labels.md). Only edits are now |
| A relabeller | Labels | Edges since its beginning are flooded afterwards. A large import cancels it |
| **A reader's climb** | "Was not reached" | `Reader.unnumbered` holds what it left out, for `rulesOut` and `NarrowList` |
| A meeting's seeds | "Has no number" | Such a group has no links at the view's revision, and a root is tested directly before it is deferred |
| A reader's marks and `proven` | States | They end with the pass. `Resume` keeps only IDs and relations |
| A batch's subject and objects | "Has no number" | It [looks again](bugs/subject-numbered-during-a-batch.md) for the subject. An object gets a stand-in, and is tested by its ID |
| A batch's table, memo and visits | Lanes, entries, vertices | The layout, the slab table's serial, and the batch's own range of owners |
| Numbered and hot lists | Vertices | The `Numbering`, which is the graph, where they are read |
| An import that was read ahead | Vertices and lanes | It lies in one follower. `takeAhead` compares its tracks |
| An overlay, and a fold under way | Subjects' lanes | The subjects' epoch, which rises before they are dropped |
| The saved skeleton | Vertices, lanes, labels | Lanes go by the names of kinds. Its hubs' centres and sets go with the plan's fingerprint, and the hubs are made again. Labels are tested against every edge when it is read |
| **`halo.Reader`, a search and an excerpt** | Halo numbers | The table and its epoch, in `IsExact` and `Reader.Excerpt`. `table.enter` raises it, and `visitExcerpted` asserts it |
| A sweep's marks, and a home's guests | Halo numbers | Only a sweep frees, and it keeps whatever is named meanwhile |
| A survey's readings | IDs alone | The plan and the stamps, in `adoptInto` |
| The saved halo | Halo numbers and tags | It is one table, noted under the lock while no sweep runs. The schema's revision must be the same |
| A subproblem's result | IDs and relations' indexes | The schema's revision, in its key and in `Holds` |
| A request to a home | A relation's index | The schema's revision and the plan's fingerprint. Its result is never cached, so assumed memberships stay in their check |
| Homes' labels | Slots | They are only advice |
| The cover's cache | Names alone | Its range of revisions |

## Options

| Option | For and against |
|---|---|
| A generation in every vertex and halo number | No stale one could be used. But links would double in size, and memory decides what fits in the skeleton |
| Hide from a view every vertex that was numbered after it | It would end the whole race. But numbers are given out by type, so a view would need a mark for each, and numbered lists bring late vertices in anyway |
| **A generation in whatever holds numbers, raised in the one place that changes their meaning** | It costs nothing for each link. A new holder can still forget it, so the tests below matter |

## The tests

In a build that checks invariants, a test can run before any look at a number or an entry of the skeleton. `TestChecksMatchTheReferenceWhateverHappensBetweenTheirSteps` does one thing at a random such step of each pass or batch:
a write that numbers objects, a cut, a fold and sweep, a shedding, an import, a new graph, or a schema that shuffles the types. A third of its rounds assume their memberships.
`TestANumberNamesOneObjectForAsLongAsItsReaderIsExact` keeps readers of a halo across sweeps while new objects arrive.

With each of the three fixes taken out, one of them fails. Neither finds the late import's labels, which need two imports to overlap and have a test of their own.

The searches' thresholds are constants in their inner loops, and were not lowered. The tests' graphs are just large enough to pass them instead, and the tests fail if hubs or narrowings stop coming up.

## Panics

A batch that panicked was answered by passes, so a test could pass over any number of panics. In a build that checks invariants, `invariants.Recovered` now makes them fatal: in a batch, a pass, an API handler and an HTTP handler on HTTP/2.
We expected that to uncover something. The tests of the queries, the API, the simulated clusters and the simulation's seeds met no panic.

`fault.Contain` gives the same boundary to the workers of lookups, covers and grants, and to three calls from peers: a handed-over check, a home's search and a halo's lists. It logs, and `pemba_panics_total` counts.
It is not on every call from a peer, because a voter or a store that panics halfway through a change must stop.

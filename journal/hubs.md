# Hubs, regions and long records

Three shapes cost many times an ordinary check: `deep`, the linked meshes, and `bindings`. Times are µs a check, [taken side by side](numbered-lists.md#what-it-gained) in single runs on a busy machine. Only figures in one row compare.

| All changes, with numbered lists | Before | After |
|---|---|---|
| `quillhouse` with three scenarios, 20 million | 3.43 | 2.51 |
| `mesh`, 4 million | 8.5 | 6.6 |
| `mesh-linked` | 12.8 | 5.1 |
| `mesh-tangled` | 23.3 | 11.2 |
| `bindings` | 48.6 | 6.3 |

"Before" leaves out the 0.7 to 0.9% of the linked meshes' checks that went on in long passes. The rows for `mesh`, `mesh-tangled` and `bindings` lack the last changes. **The aim was to take 39% off the first row, and it got 27%.**

## Hubs in place of trails

An allowed `deep` check still made about 140 marks with its [trail](thin-batches.md#trails), and `deep` was two fifths of all evaluation.

| Option | Verdict |
|---|---|
| Bits for landmarks in every group, mended at each cut | Not built. It would serve `mesh` too, but takes 8 B a group, and mending them is hard on cycles. A mistake would allow |
| Hints that lead to a common group, and are verified | Not built. It still reads 30 links |
| **One group's ancestors and descendants, voided by the log** | Built. 95% of `deep`'s allowed meetings end with no step |

A hub keeps the one link by which it reached each group, so only a cut of those voids it. It is made once meetings have paid for it, and its price doubles while hubs there prove useless.
"skeleton: end long meetings at hubs, label regions, and narrow in a batch" removes trails.

| Later change | Effect with three scenarios |
|---|---|
| Meetings that come while a hub is void do not count against it. They had doubled its price, which kept the next one void for longer | 10% less |
| A subject's groups are tested against each root's label. A check defers groups of several hierarchies, and their common floor ruled out little | 7% less |
| Looking for a hub as soon as a group is deferred | 2% less, but 11% more on `mesh-linked`. It is "skeleton: try looking for a hub as soon as a group is deferred", and the next commit removes it |

## Regions

We had supposed that the costly checks of `mesh-linked` were denials. Counting showed that most were *allowed*: 0.6% of checks crossed the lone edge between two hierarchies, with 10,000 marks each.
The descent cannot know which way that edge lies, and the labels gave both hierarchies one origin.

Labels now also say which *regions* a group lies below, and which it cannot reach. A region is what holds together when half of the edges are left out. A new edge clears the second kind of bit upward.
By arithmetic, raising it downward like the others would have blurred it within seconds.

| Marks for each check | Before | After |
|---|---|---|
| `mesh` | 64 | Not counted |
| `mesh-linked` | 136 | 61 |
| `mesh-tangled` | 166 | 86 |

What is left in `mesh-tangled` is allowed checks, probably those that need a cycle's one edge back up. An edge that a write adds between hierarchies gets its regions only at the next relabelling.

On `mesh`, a loop without a closure gained 9%. Letting a broad climb wait for the descent cost 7%, and was dropped.

## Long records

No check of `bindings` was decided in a batch, and two thirds of each pass went to sorting a space's edits into its 4,000 links. A batch now climbs from the subject, seeks those few sets in the record, and sorts only the edits that lead to them.

## Whole nodes

One node had two cores of a busy machine, 4 million tuples and 125,000 single checks/s, which is the rate for each core that is asked of four. Each is one run of 8 s, without the compiler's profile. About 300 answers of each were verified.
The generator was 2 ms late or more in nearly all, and **none held 10 ms**.

| Workload | Cores | Failed | p99, ms |
|---|---|---|---|
| `broadcast` | 1.0 | None | 25 |
| `mesh`; `records`; `roles` | 1.4 | None | 28; 25; 29 |
| `mesh-linked`; `bindings` | 1.5 | None | 27; 55 |
| `mesh-tangled` | 1.8 | None | 105 |
| `library`; `conditional` | 1.7; 1.8 | 3%; 12% | |
| Those two, after their own cures | 1.2; 1.1 | None | 24; 26 |
| `mesh-tangled` again, on that build | 1.8 | 14% | |

## Mending a hub

At 250,000 checks a second, the meshes cut some link of each hierarchy several times a second. A hub relies on about a third of its hierarchy's links, so it was void nearly always, and making hubs took up to a tenth as long as evaluation.

The log now mends a hub at a cut. It looks among the orphaned group's other parents for one that is still attached to the centre, and drops the group only if there is none. A hub never gains a group, so whatever it holds was true at every revision since it was made.
Hubs that last made two more changes worth having: a hub for each band of four levels, and keeping a hub that serves in place of making it again.

| Marks for each search, at 4 million tuples | Before | Mending and bands | And a place for each region, with hubs kept |
|---|--:|--:|--:|
| `mesh` | 63 | 36 | 35 |
| `mesh-cycles` | 56 | 29 | 35 |
| `mesh-tangled` | 77 | 54 | 40 |

These are counts over 100,000 searches, one run each. "Before" had 500 writes a second, which favours it, and the others 1,500. The last column had half the room for hubs, a 128th of the budget as before, and filled it.
Mending and bands were not counted apart. The hubs take 5 to 6 bytes for each tuple of these workloads.

| Not built | Why |
|---|---|
| 64 landmarks for each hierarchy, as bits in every group | By arithmetic it would end most searches of ten levels or more. But mending the bits needs an order without cycles, and it is the cycles that cost most |

A cut now probes every live hub, of which there may be a few hundred in place of 64. That was 0.1 s beside 8 s of checks, with the rest of the log's work on the skeleton. It was not timed with hundreds of hubs and thousands of cuts a second.

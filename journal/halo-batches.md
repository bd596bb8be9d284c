# Batches on the halo, and why it is not a partial skeleton

## The problem, and how we knew

A check on the [halo](halo.md) cost about seven times what it does on the skeleton, and a `deep` one a hundred times. Four one-thread nodes with 20 million relationships and no room for
groups or folders showed why. The asker's search took 22% and the owner's derivation 17%, and each followed one set at a time, with several waits for memory at every link.
Every check also became a task and made one or two passes, after a batch that could decide nothing. Each node wrote its whole halo every 4 million revisions, and again after each start.

The aims were 17 µs a check on four busy nodes, 25 µs with `deep`, half the cost at a width of 48, and less code. **None of them has been shown, and the code grew by about 760 lines.**

## One graph for both

The plan was to hold the halo in the skeleton's graph, with one follower, codec and file. We measured the real skeleton without subjects first, since that is the least that a partial one could take.

| | Bytes an object | For the 206 to 225 million lists of [a node of 128](thirty-billion.md) |
|---|---|---|
| The halo's table, on those machines | 26.8 | 5.5 to 6.0 GB |
| The skeleton of 1.58 million groups and folders | 39.2 | 8.1 to 8.8 GB, by arithmetic |

A node of 16 GiB may give its halo 8.5 GB, and its own lists want 5 GB of the same memory. So they would nearly all go to disk, where a list costs 20 µs or more, which is more than the graph could save.
A partial graph was **not built**. By reading, it would also need three things that the skeleton lacks: numbers that are reused, an unknown object in the search from both ends, and edits for lists that arrive late.
Nor would it spare the asker of a truly wide cell, whose halo seldom has the document's folder.

So the table stays, and so does the subgraph, which is all that makes `deep` cheap without the skeleton's labels. Homes stay because without them every halo of `mesh` grows with the whole data set.
`Shapes` is still compiled apart from the batch's table.

## What was built

| Change | What it does |
|---|---|
| One walker (`subproblem/walk.go`) | Moves many walks along together, with their prefetches in bursts. It replaced the two traversals of the owner's derivation and the asker's search. Results are the same on the wire |
| The batch leaves *far sets* to the walker (`batch/far.go`) | A check is decided with no task or pass, through gates too. A direct share is found before any walk, and a proof ends the walks of its union. A check that lacks only results and its user's list goes straight to its round |
| A tighter search of the subgraph | Tests a filter and not the user's runs, and follows links without a branch. It also takes in the top group, whose 16 KiB result every check used to go through |
| Each object of the subgraph has its own revision | So a new subgraph serves the searches under way, and the handover went |
| The subgraph is made without waiting for idle time | Paced, it took 0.9 to 1.8 s, while the searches that lacked it overloaded the node |
| Saves | The halo uses the skeleton's [chain of changes](saving-changes.md). A start reads again only the lists that the chain names |

A whole save is now due after a change for every 16 lists. At 220 million lists and 3,000 changes of groups and folders a second, that is every 76 minutes in place of every 210 s, with 0.1 MB/s of changes between. That is arithmetic.

## What it gained

All runs were verified. Four nodes had 20 million relationships and the Go client, and the plain runs had no writes. The cost of a check falls as the rate rises, so compare only equal rates.

**Quiet cores, one run each, side by side.** This was the first step alone: the walker, with a check's first sets solved before its pass. The finished code has not run on quiet cores.

| Checks a second | Before, µs a check | First step |
|---|---|---|
| 80,000 | 41.5 | 36.8 |
| 120,000 | 30.9 | |
| 180,000 | | 22.1 |
| 30,000 with `deep` | 93 | |
| 120,000 with `deep` | | 39, and 0.4% failed |

**The finished code, on four cores of a crowded machine that also ran the generator.** Each pair alternated. The `deep` runs began with no subgraph.

| | Before, µs a check | After |
|---|---|---|
| 80,000 a second | 33.6, 40.8, 39.0. Up to 4% failed | 29.5, 28.6, 30.2. Up to 1% failed |
| 40,000 with `deep` | 92, 181, 168. From 7 to 52% failed | 89, 71, 66. 10%, 0.2% and none failed |
| 60,000, where the skeleton holds groups but not folders | 38.8, 43.4 | 41.7, 38.5 |
| 48 nodes with 12 million, at 12,000 a second | 278, 280, 275 | 275, 279, 260 |

The hook in the batch took passes from 17.5% of the profile to 2.6%. In a steady run with `deep`, searches took 22%.
A denial in a lattice of 6,000 groups takes 11 to 17 µs when the subgraph is in the processor's cache, and a proof 3 µs. Between other checks on that machine, a search averaged about 100 µs.
With six small nodes, `library`, `roles`, `conditional`, `wiki` and `records` took the same rounds as before. A cell of eight, half of it on 179c1c54, answered rightly, also after its new nodes were killed and restored their halos.

## Why a width of 48 has not moved

There a check makes about 1.6 requests, and each is a packet of its own, each way. On quiet cores at 80,000 checks a second the first step cost 145 µs. System calls took 33%, and all walking of the halo 10%.
So no change to the halo can halve it. These would cut packets, and none was built:

| Option | By arithmetic |
|---|---|
| Hold requests for 3 ms | Two in a frame at 10,000 checks a second a node, and no gain at 2,000. It adds 1.5 ms to a round |
| Relay through a grid of 7 by 7 | A third fewer packets at that rate, for two more waits |
| The halo also has the groups that the node's documents name | Up to a third fewer requests, for a third more memory |
| Peers' sockets are read on the port's tick | Fewer wakings at moderate load, and nothing for a saturated node |

## What failed

- **We guessed that batching the walks was most of the gain. It was 11%.** At these rates a batch has a few checks, so there is little to overlap, and the pass cost half as much as the walks. The prediction of first sets (f269557f) went in 538e5f4b.
- Under overload subgraphs were made without pause. By reading, each was too new for the waiting searches, which then called for the next.
- A check that lacks its user's list first took any set at hand to need no round. That cost `mesh` a third round, since its halos are not closed.
- It also took its far sets for all that it lacked. In `roles` a gate leads to more, so 8% of checks took two rounds. No test had seen that, and one does now.

## Planted bugs

Each was planted alone, and failed a test.

| Planted bug | First failure |
|---|---|
| A far set with no verdict counts as denied; a walk that gave up counts as refuted | `TestRestartedNodesBringTheirSavedHalosUpToDate` |
| A check goes on without its user's list; a cached result is not judged; the walker ignores stamps | `TestSearchesOfTheHaloAreRightAsAMeshChanges` |
| A partial union counts as refuted; a membership that expires is a proof | `TestWalksAgreeWithRecursionTogetherAloneAndInASubgraph` |
| The subgraph ignores an object's revision | `TestASubgraphGivesOnlyListsThatHaveNotChanged` |
| The chain is trusted across a schema that did not record a kind | `TestASavedHaloDoesNotRelyOnChangesThatASchemaLeftOut` |

## Left

- Measure the finished code on quiet cores, at the most that four nodes hold.
- A link of the table takes four waits for memory, where the skeleton's takes two, and its buckets are not on huge pages.
- Where the skeleton holds groups but not folders, a walk that comes to a group still leaves the check to a pass.
- A node's first `deep` checks go through the table until it has a subgraph, and can overload it for some seconds.

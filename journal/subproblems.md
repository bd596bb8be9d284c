# Subproblems, where the skeleton does not fit

This is the first design, as 3be771b had it. [The halo](halo.md) says what its port changed, and [deep groups](deep-groups.md) what became of `mesh`.

## The problem, and how we knew

At 0d57b4c a node that lacked a type of the skeleton fetched one level of lists in each round. `scripts/measure/small-machines.sh` is a cell of 32 nodes, each with 2.5 B of
`--memory` for each tuple of the whole. Scaled to 5 million tuples, 43% of `quillhouse`'s checks took three rounds or more, 45% of `library`'s and 73% of `roles`'.

A narrower cell does not model it. With the same memory for each tuple of the whole, a node of four cannot hold its own share, and with the same memory for each owned tuple the skeleton fits.
So we kept 32 nodes and shrank the data.

## What a result is

| Option | Verdict |
|---|---|
| The folder's list with those of its ancestors | Built before (7ebbc29, [questions.md](questions.md)). Exact with no new code, but each ID crosses twice, and the asker walks every level again for every check |
| A yes or no for one subject's sets | Built before (5ae0277), and **not built again, so there is no side-by-side figure**. By arithmetic: a `quillhouse` user's list is about 400 B and a result about 250, so the request alone is larger than the reply that it saves. A third of `library`'s checks have a list of 48 kB, and four collections to send it to. Nothing could be shared, so a hot folder's owner would take every check |
| A circuit of gates, from the walk run with an unknown subject | Not built. It is general, but needs its own wire form, cycles and depth, and its leaves lose the skeleton's search of many groups at once |
| **Unions flattened into runs of IDs, and anything else as the object's list** | Built: fc6d324. The asker's walk already takes a run of IDs. The owner evaluates no condition and no expiry, so a result holds for every subject, context and time |

The owner never waits or forwards. It names the set at which it stopped. That one rule removed the traps that we had feared: no result rests on an open cycle, none is cut short without saying so, no
two nodes can wait for each other, and every hop is in the asker's count of rounds.

## What the owner keeps

| Option | Verdict |
|---|---|
| Results, derived ahead | A write to a top folder would end thousands, and each would take rounds to derive again. [shared-lists.md](shared-lists.md) has that arithmetic |
| Copies, fetched as checks want them | A fifth of checks are uniform, so they would miss, and 99% cannot be reached. Hot documents would also push them out |
| A part of the skeleton, in numbers | The smallest, by about a third. But every search would have to know "unknown", in a structure that was being rebuilt |
| **The lists themselves, in a table of their own, edited by the log** | Built. 131,771 folders in 7.3 MB at 20 million, read in 5 s |

The halo keeps no versions. A stamp for each hash of an ID says when a list last changed, and serves three ends: the owner skips a list that is newer than the asker's snapshot, the asker believes
a lagging owner's result, and a cached result's range grows. The log pays one store for each edit of an inner object.

## What it gained

69d5f07, with the 32 nodes on 12 cores of one machine and a second cell with `ROOM=1` beside it. Single runs of 4 s, so they show rounds well and tails badly.

| Workload | Tuples | At most two rounds, before (5 million) | After | p99 ms at 10,000, 20,000, 40,000 checks/s | Most answered a second |
|---|---|---|---|---|---|
| `quillhouse` | 20 million | 57% | 100.00% | 3.5, 16, 38 | 119,000, with 0.3% failed |
| With `huge-group`, `hot-folder` and `deep` | 20 million | | 100.00%, verified | 13 at 20,000. The busiest node took 1.05 times the median | |
| `library` | 10 million | 55% | 99.9% | 53, 98, 980 | 40,000 |
| `roles` | 10 million | 27% | 99.98% | 13, 23, 83 | 107,000, with 11% failed |

**The rate is missed.** With room, `roles` held 80,000 at a p99 of 9.8 ms, and it and `library` answered all of 120,000. The other runs with room are no use, because its nodes were still reading their subjects.
So within 10 ms the small cell holds an eighth or less, and the target was half. A round more is not most of that. The nesting takes 23 of the 34 MB that a node has for lists, and the halo 7, so nearly all of its own lists
are on disk. Each is then made from rows, and one of `library`'s staff has 3,000. The cache of results has since been cut from a sixteenth of the memory to a sixty-fourth, which was not measured.

## Where even the nesting does not fit

`mesh` at 5 million, on three cores, offered 150 checks/s unless said. Single runs, all saturated.

| | Answered a second |
|---|---|
| 0d57b4c | 134 |
| Subproblems for the first 32 wants of each pass (69d5f07), offered 500 | 81, and hardly any that were deep |
| Lists in place of subproblems, once a pass has over 48 wants (bbba98b) | 123 |
| And reading ahead, with a pass only when the lists have doubled (2ac86b4) | 137 |

**We had guessed that the restarts were nine tenths of the cost.** Passes are now 11% of the profile, and removing the rest of them gained a tenth. A check takes about 20 ms however it is done, because it reads thousands
of lists, and each of its rounds sends a frame to all 31 peers. So `mesh` is no better than it was, and far from a tenth of the rate with room. Results made it worse: each covered 200 groups that the others had too.

None of these was built:

- A search from both ends among the owners. Without labels a denial must exhaust one side, which is still about 2,500 lists.
- A home node for each hierarchy. It needs a label that spreads through the nesting to find the home, and a skeleton that holds some of a type.
- The whole nesting on each node under 32-bit fingerprints, about 19 MB at 20 million. A collision only adds paths, so "no" is exact, and a "yes" gives one path for its owners to confirm in one round. This looks the best.

## Mistakes

- **A wrong answer, found by reading before any test had.** A merge leaves out expired relationships without a write, so a list can be younger than its stamp. The halo would have given it for a snapshot at which
  the relationship was live. Adopting a list now raises its stamp. The bug was on main for half an hour.
- The halo took a kind that the skeleton was still reading for one that it had left out, and filled itself with groups. 10 to 25% of checks then took three rounds.
- Every list of an inner object became a subproblem, even where its owner had nowhere to go on to. Those are lists again, so that hot ones are copied.

## Planted bugs

Each was planted alone. The tests are those of `e2e/simulated/subproblem_test.go`, and the simulation is `TestSubproblemSeeds` at its default seed.

| Planted bug | Tests | Simulation |
|---|---|---|
| Cycle: the owner drops a set that another part of the result has | Caught | Caught |
| The owner drops a set whose list it lacks | Caught | Caught |
| A lagging owner's result is believed | Caught | Caught |
| An owner that leads ignores the stamps | Caught | Caught |
| A cached result's inputs are not looked at; only its first is | Caught | Caught |
| Cached results outlast a schema | Caught | Caught |
| The halo loses deletions | Caught | Caught |
| Relationships with conditions or expiry are flattened | Caught | Caught |
| An import leaves the halo's lists | Caught | Caught, once imports had some time without writes |
| An import leaves the stamps | Caught, by a test that was added for it | **Missed** |
| Cycle: the asker's walk takes an open set for "no" once it has a union | Missed, but `eval`'s property test caught it | **Missed** |

The last changes an answer only where a set on a cycle is read again under an intersection or an exclusion, which the mesh lacks.

# Regions in the subgraph, one flattener, and what could not be deleted

## The problem, and how we knew

The halo was to cost 17 µs a check on four busy nodes, and 25 with `deep`, with less code. Searches took 30% of a node with `deep`, which is about 130 µs for each of its checks: a denial went through all 6,000 groups.
A node's first such checks also overloaded it, and 22,000 to 24,000 checks failed in each of two starts at 50,000 a second.

## What could go

We switched each mechanism off, on crowded cores, in one verified run each.

| Mechanism | With it | Without it | Verdict |
|---|---|---|---|
| [Homes](deep-groups.md), 850 lines. `mesh` on 48 small nodes | All of 1,200 checks a second, at a p99 of 17 ms | 48 of 150 a second | They stay |
| The subgraph, once called the excerpt, 440 lines. `deep` on four nodes at 20,000 a second | 68 µs a check, and none failed | 186 µs, and 4.5% failed | It stays |
| Three walks of a permission's expression, in the batch, the skeleton and the halo | | | Replaced by `plan.Flattener`, for 64 lines fewer |

A relation's shape is now a part of the plan. So the solver's cache of shapes went, and one relation with too many parts no longer turns off all subproblems.
The batch still makes its own table from the flattener's unions, since that depends on the skeleton's lanes and the subject's type. The exact walk still reads expressions, since it must keep their order and their cycles.

**A mistake:** shapes first had the skeleton's allowance of 4 million parts, but a node keeps past plans too. An independent tester (a model) took a node to 840 MiB with ten schemas of 80 KB. They now share 65,536, and the same script ends at 205 MiB.

## Denials

| Option | Verdict |
|---|---|
| In place of the subgraph, a set of each hierarchy's groups | Not built. It is less code, but a denial within one hierarchy would go back to a millisecond |
| Climb from the subject's groups | Not built. Thousands of groups lie that way too |
| The log keeps each region closed, or gives it up | Not built. One move in 16 leads to a group that the subgraph lacks, so regions would last for seconds |
| **Number the subgraph's connected regions, and have each check look at the objects that have changed since** | Built, in `halo/region.go` |

A subject with no group in a region is denied in its batch. Searches and regions together now take 9% of the same profile. A subject in the same hierarchy is still searched, at the old cost.
Looking at changed objects counts towards the next subgraph, which yields an eighth as often while it is made.
For the runs below, a subgraph was due after 8 opens for each object. That made four or five where `TestLongSearchesGoThroughASubgraphAndFollowItsChanges` allows three, so it is 32 again. **The rows with `deep`, and the rehearsal on real machines, have not been run with 32.**

## What four nodes cost

Four one-thread nodes had 20 million relationships, in memory, and no ordinary writes. Both builds were changed to cap the skeleton at 2 MiB (`SkeletonBytes` in `check/engine.go`), since no `--memory` leaves out the skeleton but keeps the lists.
They alternated on quiet cores, with seed 8503, in verified runs of 5 s. Figures are µs a check.

| Checks a second | 179c1c54 | Now |
|---|---|---|
| 120,000 | 26.3, 28.2, 26.2 | 25.5, 19.9, 21.9 |
| 220,000 | Not run | 16.0, 13.1, 14.5 |
| 30,000 with `deep`, from no subgraph | 119, 130, 92. Up to 1.5% failed, and some in each warm-up | 71, 57, 62. None failed, but 208 in one warm-up |
| 150,000 with `deep` | Not run | 23.0, 22.2, 24.2. **In the first, 1.5% failed** |

The rows without `deep` owe their gain to [batches on the halo](halo-batches.md), which had not run on quiet cores. The host withheld time in the first run.
On another host of that kind, the second row was 16.9 to 17.6 at 200,000. There the last row, with a write for every 100 checks and from no subgraph, was 25.6 to 26.1, and 2 to 4% failed, as did half of the warm-up.
**So a node that is nearly saturated still fails checks when deep ones first come.**

## Planted bugs

Each of six failed `TestARegionRulesOutOnlyThoseWhomItDoesNotLeadTo` or `TestABatchRefutesAStrangerToALongChainOfUnions`: a region serves snapshots before its subgraph; an object with expiry counts as plain;
an object outside the region is not compared with the subject's list; the log's marks are not listed; nor are those from the copying; a relation that leads to `self` is ruled out.

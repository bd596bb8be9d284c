# Nesting is kept beside its descendants

## The problem

A check may take two network rounds. The first fetches the document and the user. The second must then bring
the whole chain of folders and every group below their grants, although consistent hashing has put each on another node.

## Options

All three were built, and can be chosen for each type in `dc5d662` (removed in `9b73f60`):
`PEMBA_NESTING_ON_DEMAND="folder group org"` or `PEMBA_NESTING_EVERYWHERE="folder group org"`.

| Option | What a node does |
|---|---|
| **Beside** | Keeps whatever its own folders and groups lead to, and sends that along with each of them |
| On demand | Keeps and sends nothing extra. Copies are only what checks have fetched |
| Everywhere | Fetches every list of the type when it starts. These do not count against the limit on copies |

## How it was measured

`pemba local --regions 1 --cells 1 --memory 2GiB`, with 4 and 16 nodes and 5.05 million tuples. After a restart and
warming, `pemba bench` sent 4,000 checks/s and 40 writes/s: 20 s unmeasured, 10 s of `quillhouse`, 6 s of `cold` (uniform
documents, no restart), then 8 s unmeasured and 8 s of `deep`. At this size `deep` is two lattices of 30 levels by 100 groups.
The counts are from `/metrics`, one run each. They were taken before the experiment was rebased onto `9e6967b`
and `a1790e4`, which mend closures.

The machine was overloaded, so no time is reported. Up to 9% of checks failed in the `deep` runs that had anything on
demand, as did 17 in one unmeasured run of beside. They were probably the long ones, so the figures
flatter on demand. Of 314,006 answers that were verified, none was wrong.

## Rounds

Percent of `quillhouse` checks by rounds. "Fetches" counts requests to peers for each check; a reply may hold many lists.

| Nodes | Folders | Groups | 0 | 1 | 2 | 3+ | 3+, `cold` | 3+, `deep` | Fetches |
|---|---|---|---|---|---|---|---|---|---|
| 16 | **beside** | **beside** | 19.3 | 44.5 | 36.2 | **0.02** | 0.01 | 0.02 | 1.79 |
| 16 | demand | demand | 17.8 | 32.1 | 14.9 | 35.2 | 44.4 | 30.6 | 5.15 |
| 16 | demand | beside | 18.1 | 33.9 | 16.2 | 31.8 | 40.4 | 26.5 | 2.93 |
| 16 | beside | demand | 18.4 | 38.9 | 26.2 | 16.5 | 19.3 | 15.0 | 3.79 |
| 16 | beside | everywhere | 19.3 | 46.1 | 34.7 | 0 | 0.01 | 0 | 1.71 |
| 16 | everywhere | beside | 20.8 | 78.1 | 1.1 | 0 | 0 | 0.01 | 1.34 |
| 16 | everywhere | everywhere | 21.1 | 78.9 | 0 | 0 | 0 | 0 | 1.31 |
| 4 | **beside** | **beside** | 32.2 | 50.6 | 17.3 | **0** | 0 | 0 | 1.20 |
| 4 | demand | demand | 36.0 | 32.5 | 13.2 | 18.3 | 27.1 | 16.9 | 2.26 |
| 4 | demand | beside | 35.5 | 35.1 | 13.5 | 15.9 | 23.2 | 14.3 | 1.59 |
| 4 | beside | demand | 33.0 | 41.6 | 16.6 | 8.9 | 12.1 | 8.1 | 2.09 |
| 4 | beside | everywhere | 40.2 | 46.5 | 13.3 | 0 | 0 | 0 | 0.98 |
| 4 | everywhere | beside | 43.2 | 56.1 | 0.7 | 0 | 0 | 0 | 0.80 |
| 4 | everywhere | everywhere | 43.4 | 56.7 | 0 | 0 | 0 | 0 | 0.79 |

Groups are mostly one to three deep, yet on demand they alone send a sixth of checks past two rounds: they are
found only once the folders have come. With 4 nodes, part of the gain of "everywhere" is that hot documents have the whole
limit on copies to themselves.

## Memory

For the average node, after warming and before any check. It owns 315,000 relationships in 10.5 MB with 16 nodes, and
1,262,000 in 41.8 MB with 4.

| Nodes | Folders | Groups | Kept relationships | Per owned one | Of all | MB | Fetches to warm |
|---|---|---|---|---|---|---|---|
| 16 | **beside** | **beside** | 223,000 | 0.71 | 4.4% | 11.2 | 133,000 |
| 16 | beside | demand | 144,000 | 0.46 | 2.9% | 5.3 | 46,000 |
| 16 | demand | beside | 49,000 | 0.15 | 1.0% | 3.3 | 54,000 |
| 16 | beside | everywhere | 288,000 | 0.91 | 5.7% | 14.3 | 190,000 |
| 16 | everywhere | everywhere | 1,079,000 | 3.42 | 21.4% | 42.9 | 402,000 |
| 4 | **beside** | **beside** | 328,000 | 0.26 | 6.5% | 14.6 | 180,000 |
| 4 | beside | everywhere | 356,000 | 0.28 | 7.0% | 15.9 | 204,000 |
| 4 | everywhere | everywhere | 864,000 | 0.68 | 17.1% | 35.1 | 340,000 |

On demand keeps nothing. Folders everywhere keep nearly every group too, since folders lead to them.

## A move or a re-nesting

With 16 nodes, 200 folders were each moved under a random other, and 200 groups each given a random subgroup. Then a document below each was
checked twice, at random nodes, for a stranger, who is denied only after the whole walk. No option fetches anything at
the write: each node edits the one list if it holds it.

| | Nodes that edit, a move | 3+ rounds, first and second check | Nodes that edit, a re-nesting | 3+ rounds, first and second check |
|---|---|---|---|---|
| Beside | 4.5 | 40%, 9% (0.5% if unmoved) | 11.0 | 6%, 3.5% |
| On demand | 2.9 | 88%, 82% (83% if unmoved) | 6.0 | 90%, 80% |
| Everywhere | 16 | 0, 0 | 16 | 0, 0 |

Beside, an owner learns the new ancestors when it is first asked for them, which added 0.8 fetches to the first check. At 200 moves a
second, that is about 900 checks of 2 million with an extra round (projected), so we do not fetch at the write.

## Projected to 30 billion tuples

These are projections, for one node. They assume that the graph keeps its shape. The shares for 64 nodes were computed by
dealing the exported graph out at random; for 4 and 16 that gave the measured counts to within 1%.

| Nodes in a cell | Owned | Beside | Groups everywhere | All everywhere |
|---|---|---|---|---|
| 16 | 1.9 billion, 62 GB | 1.3 billion, 66 GB | 1.7 billion, 85 GB | 6.4 billion, 255 GB |
| 64 | 0.47 billion, 16 GB | 0.61 billion, 31 GB | 1.2 billion, 62 GB | 6.7 billion, 268 GB |

## The choice

Beside, for both. On demand misses two rounds by far. Everywhere saves a round for a third of checks, but its memory does not
fall as nodes are added. Groups everywhere is close at 16 nodes, but buys almost nothing, costs twice as much at 64, and needs a
way to list every object.

## What went wrong

**The runs above had memory to spare, and hid a fault.** Copies had a fixed quarter of the memory for lists. We had
thought of nesting as small beside a node's own lists, but with 16 nodes it takes as many bytes. So a node
with room for both kept half of its nesting, and left most of its memory unused. Copies now also get whatever the node's own lists leave (`1df73f9`).

| Nodes | `--memory` | Bytes for lists, per owned tuple | 3+ rounds before | After |
|---|---|---|---|---|
| 16 | 48MiB | 119 | 15.6% | 0.01% |
| 16 | 24MiB | 60 | 27.7% | 18.4% |
| 4 | 96MiB | 60 | 2.7% | 0 |

At `6b3c2d0`, without the experiment, the first row gave 0.02%, and 0.07% under `deep`.

## What is left

- **Two rounds need the nesting in memory.** On this workload it fits from about 55, 93 and 145 bytes for lists per owned tuple, with 4, 16 and
  64 nodes (computed). Below that, rounds tend to those of on demand. A wide cell that serves mostly from disk will not hold two rounds.
- Kept copies may be 6.8% of all relationships, and 4 nodes need 6.5%. A graph with a larger share of folders will not fit.
- A kept list stays kept after the folders below it have moved away, until the node restarts.
- Eviction must pass over the kept lists before it reaches others, so copies overshoot their limit of 9.1% of all relationships.
  With 4 nodes under `deep` they reached 10.2%.

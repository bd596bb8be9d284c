# A halo that a node of a 30-billion cell can hold

## The problem, and how we knew

[Subproblems](subproblems.md) were built for 20 million relationships. A census at 30 billion gave one of 96 nodes a halo of 280 million lists. The first table would take 11 GB for those, and its survey
10 GB more outside the budget. It read 512 lists a trip, at every start, and a large import, a failed read or a moved slot began it all again. The skeleton learned that it did not fit by filling the memory.

All figures here are single runs on a busy machine. A cell is 48 nodes, which share four cores with the proxy and the generator, so rounds and sizes mean something and latencies do not. Every run was verified.

## The table

| Option | Size at 280 million lists | Verdict |
|---|---|---|
| IDs in every list, as before | 11.3 GB | Too large |
| A sorted base where an object's number is its rank, under a table of edits | 7.0 GB, in a prototype | Not built. Ranks shift, so folding the edits in needs the base twice over |
| No entry for an empty list, and a filter to notice when one fills | 7.3 GB, by arithmetic | Not built. No smaller, and absence would rest on the filter |
| **Buckets in which an object keeps its position, so that a link is 4 bytes** | **25.9 B a list at 100 million lists, which makes 7.2 GB**; 26.8 B in a cell | Built |

An object that a list names is entered as wanted. So the table is the survey's queue and its set of visited objects, and a failed read, an import and a moved slot all come to the same thing: some entries are wanted.
Buckets are replaced and never changed, so copying their pointers is a snapshot that can be saved.

**Nothing here was run at the full size**; [a later run](thirty-billion.md) had half of it. `BenchmarkFill`, which has no network, read 100 million lists in 229 s on two cores, and restored them in 12 s. They took 2.6 GB, and the process 3.3 GB at most.
For 280 million that would be 11 minutes, 33 s and 7.2 GB. Its forest is far deeper than `quillhouse`'s, and so copies each bucket more often. At 20 million, rebuilding each bucket from its entries
took 6.1 µs of processor a list, and patching it in one copy 4.0.

| Change | By itself |
|---|---|
| The saved file | A cell of 16 million was warm 8 s after a restart, against 57 s |
| At least 8,192 lists a batch, where a small node had 512 | About 8 µs a list at both ends, against 21. The first is `roles`, and the second `quillhouse` |
| A stamp's cell tells its last change from earlier ones | At most 5 of 100,000 other objects seem changed after 900 changes. It would be 86 without |
| A type that barely fits leaves the skeleton once another has to | `roles` took over two rounds in 0.01% of checks, against 17%. The skeleton had 6.8 of 8.3 MB |
| The router sends a hot resource's checks to their subjects' owners | In `hot-folder` the busiest node took 1.24 times the median, against 2.57 |

## What a cell does

| Workload, through the proxy | Relationships | At most one round | At most two | Busiest node, against the median |
|---|---|---|---|---|
| `quillhouse` | 16 million | 100.00% | 100.00% | 1.17 |
| With `huge-group` | 16 million | 99.99% | 100.00% | 1.13 |
| With `hot-folder` | 10 million | 99.97% | 99.99% | 1.24 |
| With `deep` | 16 million | 98.97% | 100.00% | 1.21 |
| `library` | 12 million | 99.97% | 100.00% | 1.12 |
| `roles` | 12 million | 99.57% | 99.99% | 1.19 |

3be771b took at most one round in 63% of checks, at 48 million, because a list on the node's own disk joined the user's round.

At 10 million, of rates that doubled, the small cell failed no check up to 8,000 a second, and a cell with room none up to 16,000. Overloaded, they answered 16,000 and 40,000.
So it holds about half, or two fifths. With two cells of 32 at 3,000 a second, pausing a node and killing one failed no check.

Beside 8 small imports and one of 5 million into a cell of 10 million, no check failed, and 2.4% took over two rounds. Lookups ran too, and none failed, though a whole list of resources took 7.5 s on the saturated cores.

Two changes mended that. These are single runs of `onboarding` at 16 million, with 1,000 checks a second on four saturated cores:

| | Over two rounds | Failed | Stale results |
|---|---|---|---|
| Before | 15.98% | 1.5% | 2,605 |
| An import that has too many lists to name still names those of inner objects | 3.45% | None | 2,849 |
| And its keys are kept exactly for 5 s, before they are stamped | 0.03% | None | 3 |

Before the first, every node read each stream of a million rows, and did without its halo meanwhile. We had expected that to be all. But 65,000 keys raised all 16,384 stamps of so small a node,
so every list seemed changed to the checks under way and in the results of peers that lagged.

## Mistakes

- The file's checksum was taken after the write, and a file system may spoil the buffer. Only the build with invariants showed it.
- A halo was saved early in a load of a thousand imports, and not again. The next start replayed them all, which took 254 s. A halo is now saved once it has grown by an eighth, and a replay may cost no more than reading it again.
- Reading ahead stays as it was. 3be771b's own was not ported, nor were the notes on subproblems in explanations.

## Planted bugs

Each was planted alone, and `TestSubproblemSeeds` ran at its default seed. The tests of `halo` and `e2e/simulated` failed for all but the moved slot, where their failure may have had another cause.

| Planted bug | The simulation |
|---|---|
| The owner drops a set whose list it lacks, as on a cycle across nodes | Wrong answer |
| A lagging owner's result is believed | Failed, since no result was ever stale |
| A search ignores the stamps | Wrong answer |
| A cached result's inputs are not looked at | Wrong answer |
| Cached results outlast a schema | Wrong answer |
| An import leaves the halo's lists; it leaves the stamps | Wrong answers |
| A stale file is used without the log | Wrong answer |
| A damaged file is used | Failed, since it was used |
| A file of another history is used | Wrong answer |
| A slot that moves away leaves empty lists | Wrong answer |
| A home does not wait for the log | **Missed** |

## Left

- A large import that outweighs the halo, or a log that no longer reaches the file, has every list read again. Checks take more rounds meanwhile.
- Only 63 types can be in a halo.

## Details that the manual leaves out

- A node saves the whole halo again after a new schema or an import, and once there has been a change for every 16 lists. You may delete the file and the directory at any time.

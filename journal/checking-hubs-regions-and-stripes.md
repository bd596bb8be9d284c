# A check of hubs, regions, stripes and the batch's gates

An independent tester (a model), who wrote none of these changes, read each before it landed, and then ran it on real processes. **No run gave a wrong answer.** It found one waste of memory and one needless wait.

## The method

As in [an earlier check](checking-evaluation-with-random-schemas.md), the schema and the graph were drawn at random, and both changed under the readers. The tester's own evaluator solved every set for 64 subjects after each change, this time with cycles through bans too. Each answer was judged at the revision that it named.

About 520 runs of 3 to 150 s compared over 46 million checks and 76,000 lookups, on four crowded cores. Many had kills, pauses or emptied disks.

Plain random graphs seldom reach a shortcut, so each change got a shape of its own. Where the table says so, a build with a planted fault showed that the shape can catch one. That mattered: the first runs for regions passed without running a line of them, because the skeleton still held the groups.

| Change | Shape | Runs | A planted fault was caught |
|---|---|---|---|
| One flattener for all evaluators | Any. Seventeen runs had permissions that are too large to flatten | 87 | Not tried |
| [Hubs](hubs.md) of 64 centres, and shared gates | Meshes with bottlenecks, under cuts of whole levels. Chains of intersections and bans | 71 | In 4 of 6 runs |
| An intersection that is taken for an exclusion, and the sifting of exclusions | `(parts of view) & view`, with near misses | 107 | In 4 of 11 |
| Stripes, and the lanes of a refill | Up to a million rows, and 18 emptied disks | 31 | Not tried |
| [Regions](regions.md) | Ten hierarchies, and writes that link them to each other or to a group outside | 24 | In 4 of 4 |
| [Naps](naps.md) | A region of 18 nodes. Only one run showed, by coverage, that naps were taken | 5 | Not tried |
| Grants that are found from below | Catalogues with bans, keys with types and assumed rows, against 85e59e22's lists | 39 | In 4 of 6 |
| [Direct reads](cold-batches.md), which a low `GOMEMLIMIT` turns on without a cgroup | Little memory. In eight runs, 24 files were damaged too | 24, of which 18 ended with such a file open | Not tried |
| Checks that wait for an import's commit | Nodes of one thread, and frequent imports of 80,000 rows | 12 | Not tried |
| Cells that are half upgraded from 179c1c54 | Any | 15 | Not tried |

One run made seven copies of a skeleton with three million groups. Six runs under the race detector, and one of the independent judge with `-tight`, passed too.

## What it found

- **Every plan kept its shapes, at up to 55 MB for a schema of 80 KB.** Ten such schemas took a node with a limit of 450 MiB to about 820. c719ed5a bounds them, and the same steps then took 193.
- **A joined node can wait for its seed after a power cut,** since [the note of listed voters](bugs/empty-node-follows-old-lone-voter.md). That is now a known issue. Power cuts with voters given by flags or aliases, a missing config file, an upgrade and a downgrade caused no wait.

One run is unexplained. Its node and its voter both ended, and neither log had a panic. The tester deleted the logs before reading the rest, and the same seed then passed twice. A kill from outside would fit.

## Changed tests

| Test | Verdict |
|---|---|
| `TestANodeWhoseConfigListsRemovedVotersServesAfterAPowerCut` | Looser in one case. Its joined node now has a seed that answers, so it misses that wait |
| `TestALongSearchOfTheSkeletonIsCharged` | As strict, by reading. Only its input changed |
| `TestGrantsDoNotReadEveryDescendant` | By reading, stricter for its data, which is a hundred times as large. Its former case of 200 descendants still reads them all, since a survey begins only after 2,048 steps |
| `HasHubAbove`, in the hubs' tests | By reading, a little looser. It no longer shows that a centre lies at the lone link. The answers that the test requires are unchanged |

## Not tried

- A hub at its largest size, the eviction of hubs, and a graph that runs out of numbers.
- A save that ends during a copy of the skeleton, and a caveat whose parameters change between schemas. Both were only read.
- Regions with assumed relationships. Traces, covers and counts.
- The note of listed voters with a move, a rollback or a full disk.
- Paced compactions and the package `peers` were only read. Neither decides an answer.
- Cuts of the network, except in the judge's run.

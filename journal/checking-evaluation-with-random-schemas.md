# A check of evaluation, with random schemas over large graphs

An independent tester (a model), who wrote none of these changes, read the new ways of evaluating checks and lookups and of keeping the graph, and then tried to get a wrong answer from them. It found none.

## Why this way

[The check before it](checking-deadlines-watermarks-and-climbs.md) used a few fixed schemas. Climbs, censuses and hubs begin only after about a thousand links, so small random cases do not reach them at the program's own thresholds.
So this tester drew both the schema and a large graph at random, and asked real processes over gRPC.

- A schema has two to six types, with unions, bans, intersections, arrows, `.all`, `self`, usersets, wildcards, conditions and expiry. Its permissions change during the run.
- A graph has up to 115,000 relationships, in trees that point up or down, chains, layers and random links with cycles.
- The tester's own evaluator computes every answer for 256 subjects, with and without a context, before each write.
- Three readers run beside the writer. An answer must fit a state that its call could have seen, and a lookup of one page must fit a single state. Some calls name an earlier snapshot or assume relationships, and each page goes to any node.

## What held

About 190 runs of 6 to 70 s compared 16 million checks and 45,000 lookups. The program was rebuilt as changes landed, so the later changes had fewer runs. Some runs used a build with coverage counters, to see which paths were reached.

| Part | Tried |
|---|---|
| [Climbs](climbs.md), guarded links, and the batch's rounds | One node and cells of three, in the ordinary build, amid kills, pauses, imports and expiry. Ten runs had 22,000 groups, and some of those a user in too many for its list |
| [Hurried lookups](hurried-lookups.md) | Twenty runs with long walks beside few resources or subjects. Coverage showed each outcome of the race between a census and the walk |
| Hubs | Eighteen runs of deep layers under cuts, and with conditions put on links. Coverage showed that hubs were mended |
| Halos, and the sets that a batch leaves to them | About thirty runs in which 400,000 or more other rows crowded types out of the skeleton. Three had two cells |
| Checks that begin without their user's list | 37,500 new users, each asked once at each node, with every mix of direct, group and conditional shares and bans under ten permissions. One run had a halo, and one a skeleton without subjects |
| The halo's saved changes | A separate model of moving folders, with 36 restarts, a log of 6 s, lost files of changes, and an arrow that came and went. All 172,000 checks were right. At 24 restarts the log had passed the files, and the lists were read again |
| Small types that share blocks | Nineteen runs with 40 or 45 further nested types, amid kills |
| A cell that is half upgraded from version 6 | Eleven runs of lookups in pages across both versions, amid kills. The last old processes were upgraded late in each run, if time allowed |

There was one alarm, which the tester takes for its own. It sent only `Pemba-Assume-Base64` to a cell with a node of version 6, which [ignores that header](../docs/assume.md#nodes-of-version-6). The answer was the one without a single row, and five runs with both headers passed.

## Slow, but not wrong

Without a skeleton, a cell answered only 10 to 400 checks a second over some dense hierarchies of up to 4,000 groups, and a few calls took over 20 s. The machine was crowded, and the program from before these changes was as slow on the two cases that were compared. The cause was not sought.

## Not tried

- Cycles through a ban, conditions that fail, and arrows that lead nowhere. The schemas had none.
- Direct reads of cold lists, which need a cgroup's limit. Cold lists were read only through the page cache.
- Copies of a peer's skeleton, staged imports, cells that take turns, and homes. Copies and turns were only read.
- Names of over 127 bytes, and a cluster with one key for its IDs. The new hashing was compared with the old only through the half-upgraded cell.
- Partitions of the network, and faults of disks.

# Reading the disk while the log is away

## The problem, and how we knew

After [every process was killed](where-the-time-goes.md#every-process-is-killed) under the peak, checks failed for 17 s, where the limit is about 3. A node waited for a leader, then restored its skeleton, and then read its lists for a second time.
`scripts/measure/restart.sh` shows the same on one machine.

Two things made the order. The skeleton's keeper had no head until the log had vouched for the disk. And the store did not know what the skeleton would spare, so it filled its memory with just the lists that it would drop.

## The options

| Option | Verdict |
|---|---|
| Let the whole replica begin at the disk's head, and withhold only freshness | Not built. Tokens, peers' reads and the controller all take a head for proof that the log has vouched for it |
| Only decode the file early, and replay after the election | Not built. The replay is as long as the decoding |
| **Give the keeper alone the disk's head, and have it publish after the first real one** | Chosen |

## How it works

`Replica.Opening` is the head that the disk has. If the log vouches for the disk, that is the first head, and otherwise the node stops. So the keeper judges its files against the disk, decodes the graph, and replays the changes that the disk has.
Only the last few seconds of changes need the log. A first head that is not the opening drops everything, as any gap does.

Meanwhile the keeper shows a *prospect*: at once the lists that it will spare, and after the decoding its numbering. The store loads and numbers by that. A prospect decides only what is in memory and in what form, so a wrong one costs time and no answer.
In a counted run a node loaded 153 MB of lists, numbered the same 153, and dropped none.

## The figures

Four nodes with 50 million relationships, their voter and the generator shared four cores of a busy machine. So each core had about the work that it has at 200 million with four cores to a node. The skeletons were 1.4 to 1.7 million revisions old.
The load was only 10,000 checks and 3,000 writes a second. The voter started 3 s after the nodes, and needs about 3 s more. The new build has all of the day's changes up to then. The two took turns, and no verified answer was wrong.

| Seconds after the start | Before | After |
|---|---|---|
| The first node is warm | 18.7, 17.8, 18.9 | 10.0, 10.4, 10.8 |
| The last is | 22.5, 21.6, 21.7 | 10.8, 12.5, 13.2 |
| The last check fails | 20, 19, 20 | 11, 12, 12 |
| The last write fails | 11, 11, 11 | 10, 11, 11 |
| The first and the last are warm, with an empty page cache and no wait for the voter (one run) | 19.4, 22.8 | 9.8, 13.8 |

With this change alone and a later voter, one run had three nodes warm after 10.8 to 11.0 s, where they had taken 17.4 to 19.8. When the leader comes last, a node now follows it within 0.5 s.

## What stands in the way

The start is now bound by the processors. These are the four nodes' seconds of them, in the first run of the new build.

| Part | Seconds | Why |
|---|--:|---|
| Making lists from rows | 5.7 | A third is hashing names |
| Numbering them | 3.7 | It waits for memory |
| Reading, decoding and indexing the skeleton | 7.1 | |
| Replaying its changes | 3.7 | It has one thread |
| Of all those, getting fresh memory from the kernel | 3.3 | |

Under the cap, only a fifth of the lists fit before they are numbered. So most wait for the decoding, and then share the cores with the replay. Reaching 3 s would take saving the lists as they lie in memory, and mapping both files.

- A node whose link to its voter lags by 300 ms takes 2.6 s from the election to its first head, in round trips that follow one another.
- A halo is still read only once the skeleton serves, since its scope depends on that. A wide cell's start was not measured.

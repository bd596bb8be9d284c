# The memory of schemas, on every node

## The problem

A schema in the log must be prepared by every node, at each start too, so one that does not fit kills a node for good. WriteSchema refused a schema that its own node had no room for. That left out [caveats](bugs/caveats-take-any-memory.md), and [smaller nodes](bugs/schema-kills-smaller-node.md).

## Caveats

This is the heap that one caveat kept after its first evaluation, as the mean of 20.

| Expression | Text, in bytes | Nodes of the tree | Kept, in bytes |
|---|--:|--:|--:|
| `a>1` | 3 | 3 | 4,800 |
| The same, with 500 more parameters | 3 | 3 | 302,000 |
| A sum of 60 terms | 121 | 121 | 22,100 |
| 30 of `l.map(x,x)==l` | 448 | 390 | 75,000 |
| `in` a list of 1,000 constants | 2,006 | 1,003 | 46,300 |
| `in` a list of 1,000 variables | 2,006 | 1,003 | 214,000 |
| One string of 10,000 letters | 10,005 | 3 | 15,000 |

The code had assumed 50 times the text. It is between 1.5 and 180 times, and follows the nodes and the parameters.

| Option | Outcome |
|---|---|
| Count 200 times the text in the refusal | Not built. It would refuse a megabyte of strings or comments that needs two. It does nothing for a schema that is already stored, or for older ones that are still kept |
| Count the nodes of each tree | Not built. A team's part is merged without parsing the others' caveats, and it has the same gaps |
| Bound the programs that a process keeps | Built. No schema is refused for them, and it holds on a node of any size |

Programs are dropped at random, so that an evaluation writes nothing shared. The bound is a quarter of the memory for one call, which is 40 to 256 MiB. Like the preparing of a schema, it is not taken from the calls' budget.

## Smaller nodes

| Option | Outcome |
|---|---|
| Put each node's memory in the placement | Not built. A restart with another limit would be a new placement, which restarts imports and copies |
| Ask every node at each write | Not built. A survey takes seconds if a node is silent, and ordinary schemas fit anywhere |
| Ask only if the smallest possible node would lack the room | Built. That is from about 100,000 parts |

A node that is silent, or runs version 7, has not said that it has room, so the write is refused. A region that is cut off might otherwise lose all its nodes as it returned.
But a schema can be a revocation, and a dead node must not hold that up. So a schema that needs no more than the present one is written without asking.

## Schemas that are already stored

WriteSchema asks only the nodes of that moment. This is the live heap of `pemba serve` after a restart, in single runs, for schemas near the limits on parts or on text.

| Shape | Heap, MB | Its largest holder |
|---|--:|---|
| 290,000 allowed subjects, in 290 relations | 88 | The plan's kinds |
| 70,000 permissions in a chain | 165 | The skeleton's sets |
| 145,000 relations | 195 | The same |
| 160,000 bare types | 217 | The same |
| 59,000 nested types | 254 | The same |

So a part takes from 300 to 1,400 bytes, and the parts of an arrow take next to nothing.

| Option | Outcome |
|---|---|
| Stop when WriteSchema's estimate does not fit | Not built. It allows 1,700 bytes for every part, so it would stop a node for a stored schema of arrows that runs in 149 MB |
| Leave a note before preparing, and stop if a start finds it | Not built. Any other kill in those seconds would look the same |
| Shrink the caches whenever a schema arrives | Not built. The skeleton's budget is fixed while it runs |
| A second estimate that follows the shape | Built. Five shapes take from 0.75 to 1.1 times what it says |

The node stops only if that estimate, with the schema that it replaces and 40 MiB, is over all that the process may hold. It never stops for a schema that it would itself accept, so no write that it acknowledges can stop it.

These are restarts under `GOMEMLIMIT`, with a script that kills the process at its limit. Each cell is one run, and gives the peak in MiB.

| Limit, MiB | Nested types, before | After | Relations, before | After |
|---|---|---|---|---|
| 200 and 250 | Killed | Stops, and says 277 | Killed | Stops, and says 256 |
| 300 | 295 | Stops, and says 277 | Killed | 241 |
| 350 | 332 | 302 | 338 | 246 |

We had expected the plan to be the largest part. It is under half.

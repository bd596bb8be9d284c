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

# A schema was judged only by the memory of the node that took it

State: fixed for WriteSchema.

**Found by** reading: it is the cost that [the first fix](large-schema-passes-limit.md) had recorded.

**How it showed.** In a simulated cluster with one small node, a large node accepted a schema that the small one would have refused. Every node must prepare a schema that is in the log, at each start too.

**Cause.** No node knew another's memory.

**Fix.** Nodes report their room with their status. A schema that the smallest possible node could not prepare is written only if every node says that it can. [The design's entry](../memory-of-schemas.md) has the rule for a node that is silent.

**Cost.** Such a write waits for a survey, and a schema of that size cannot grow while a node is down or runs version 7.

**Not mended.** A restore makes no such check. Nor does a node that joins later, or restarts with less memory.

**Test.** `TestASchemaIsRefusedUnlessEveryNodeHasRoomToPrepareIt`.

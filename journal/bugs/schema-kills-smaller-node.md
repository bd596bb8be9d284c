# A schema was judged only by the memory of the node that took it

State: fixed, in two steps.

**Found by** reading: it is the cost that [the first fix](large-schema-passes-limit.md) had recorded.

**How it showed.** In a simulated cluster with one small node, a large node accepted a schema that the small one would have refused. Every node must prepare a schema that is in the log, at each start too.
Later, `pemba serve` stored schemas of about 290,000 parts, and was restarted under limits of 200 to 300 MiB. It was killed, with no word of why.

**Cause.** No node knew another's memory. And nothing weighed a schema that was already stored, though a node may join later, be restored, or restart with less.

**Fix.**

- Nodes report their room with their status. A schema that the smallest possible node could not prepare is written only if every node says that it can. A restore asks them too, and names the memory that is lacking.
- At a start, the budget for lists and the skeleton gives up what the stored schema needs beyond the room for one call.
- If the process could not hold a schema even with empty caches, the node stops before it compiles it, and names the limit that it needs.
- The skeleton's table of sets is made at its full size. It had grown by steps, twice over.

[The design's entry](../memory-of-schemas.md) has the rules and the figures.

**Cost.** A large write waits for a survey, and a schema of that size cannot grow while a node is down or runs version 7. A restore that might have fitted beside empty caches is refused. The estimate stopped one node that had started with 295 MiB under a limit of 300, which is below the least limit that the manual allows.

**Not mended.** A node that meets a larger schema while it runs, as one that has just joined does, shrinks its caches only at its next start. So it may be killed once. That was not run. The steps of arrows are not counted, since a new schema has at most 5 MB of them, but one from before the limit on parts may have more.

**Tests.** `TestASchemaIsRefusedUnlessEveryNodeHasRoomToPrepareIt`, `TestARestoreIsRefusedUnlessEveryNodeHasRoomForItsSchema`, `TestListsMakeWayForASchemaThatHasOutgrownItsRoom` and `TestASchemaThatTheProcessCannotHoldStopsTheNodeWithItsSize`. The last three were seen to fail without the fix. `TestTheMemoryOfAStoredSchemaIsEstimatedWithinHalf` holds the estimate to five shapes.

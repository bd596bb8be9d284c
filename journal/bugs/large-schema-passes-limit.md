# A few writes of a large schema kill a node

State: fixed.

Found by an independent tester (a model), in [the tenfold series](../tenfold-series.md).

**How it showed.** A legal schema of 33,000 types was written again and again, each time with one more definition. Under a cap of 400 MiB the second write was acknowledged and killed the node, and so did every later start. Under 1 GiB the sixth did.

**Cause.** Such a plan takes over 100 MB. The cache of lists kept the last eight plans whatever their size, though the cache of schemas keeps only two large ones. And nothing weighed a schema against the memory that nodes have to prepare it.

**Fix.** Both caches follow one rule, `plan.AreTooMany`. The node that takes a schema refuses it if preparing it would need more than that node has for one call, at 1,700 bytes for each part.
The script's schema is now refused under both caps. Under 400 MiB, 18,000 types are refused, and nine writes of 12,000 leave a heap of at most 201 MiB. We did not run the largest schema that 1 GiB accepts.

The rule first weighed a plan by its text. A second tester wrote 33 KB that partials expand to 97,000 parts, so eight plans stayed, and the eighth or ninth write killed a node with 400 MiB. It now weighs the parts too.

**Cost.** A small node refuses schemas that it could have prepared once or twice. The judgement is the proposing node's, so nodes with less memory than it are not protected.

**Tests.** `TestFewLargePlansOutliveTheirSchemas` and `TestASchemaThatANodeHasNoRoomToPrepareIsRefused`. Both failed before the fix.

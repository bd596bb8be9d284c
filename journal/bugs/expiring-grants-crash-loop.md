# Reading a skeleton of many expiring grants took a node past its memory limit, at every start

State: fixed. Version 7 has it.

Found by an independent tester (a model), working on memory.

**How it showed.** A node with a limit of 1 GiB was given 3 million expiring grants, 1,500 for each of 2,000 users. They take 60 MB of the skeleton. The node passed its limit within seconds, and again at every start.

**Cause.** To add a batch of links to a block, a read decoded the old records of all the block's 1,024 objects, at 48 bytes for each link with an expiry or a condition, and copied them again. The results kept alive every array that the scratch had outgrown. Each thread did that, and no budget counted it.

**Fix.** Records are merged as they lie, 256 KB at a time. A larger record is made by one goroutine at a time, in an array of its exact size. The number of goroutines follows the budget. [The skeleton's upkeep](../skeleton-upkeep.md) has the whole design. The script now peaks at 508 MiB during the import, and at 210 MiB in each start.

**Cost.** None that was measured for a read.

**Test.** `TestUpkeepHoldsLittleMoreMemoryThanItHasReserved` weighs the heap during a read. `TestRecordsOfAnySizeKeepTheirLinksInPiecesOfAnySize` and `TestAGraphInTinyPiecesMatchesTheReference` hold the pieces to a model.

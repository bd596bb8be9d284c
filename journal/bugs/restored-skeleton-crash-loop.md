# Restoring a saved skeleton took many times the file's size, at every start

State: fixed. Version 7 has it.

Found by an independent tester (a model), working on memory.

**How it showed.** A node with a limit of 1 GiB ran well with 5 million expiring grants, and saved a skeleton of 100 MB. It then passed its limit at every start.

**Cause.** The file held each block's links as one page, of any size. Each thread decoded a whole page, at about 240 bytes for each link with an expiry. A save buffered whole pages too.

**Fix.** The file is in pieces of about 256 KB, and a larger record is cut into several. A restore copies links as they lie, and only builds their index. See [the skeleton's upkeep](../skeleton-upkeep.md).

**Cost.** The file has a new format, which this release needed anyway. A save takes about 2.0 s of CPU for 100 million relationships, in place of 1.4.

**Test.** `TestUpkeepHoldsLittleMoreMemoryThanItHasReserved` counts what a save and a restore allocate.

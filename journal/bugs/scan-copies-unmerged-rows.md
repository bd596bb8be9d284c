# Scans of one object's unmerged rows took all the memory

State: fixed.

**Found by** an independent tester (a model), working on memory.

**How it showed.** A user had just been given 3,000 documents with contexts of 3 KB. With 500 callers counting them, a node with a limit of 450 MiB passed 1,000.

**Cause.** Each page of each scan copied all of the object's rows from the delta, to sort them, and gave way to other scans while it held them.

**Fix.** A read of a snapshot keeps only the first 32 KiB of rows, and passes over the delta again for more. It doubles that each time, from 8 MiB that all reads share. Many rows that are still in memory are copied by one read at a time, which does not pause.

**Tried.** Starting at 128 KiB, and letting each read grow by a quarter by itself, peaked at 605 and 682 MiB. The shared allowance peaked at 468.

**Cost.** A long read of such an object makes a few more passes, and many more during a flood of them, until its shard is merged.

**Tests.** `TestAScanHoldsFewOfAnObjectsUnmergedRows` fails without the fix. `TestReadsThatGatherAFewRowsAtATimeEqualTheModel` checks the answers.

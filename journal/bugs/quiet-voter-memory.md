# A quiet voter's memory grew as the square of the log's cuts

State: fixed. X101.

Found by an independent tester (a model), working on the voters and their recovery.

**How it showed.** With few writes, and its clock run 50 times too fast, a voter grew from 189 to 513 MiB in 14 hours of the log's time.

**Cause.** Each cut deleted entries and marks from index zero. Pebble splits overlapping range deletions at each other's ends, so n of them in one memtable made n²/2 pieces.

**Fix.** Each cut starts where the last one ended.

**Cost.** None.

**Test.** `TestCutsTakeMemoryInProportion`: a read after 1,000 cuts allocated 58 MiB before the fix, and must now take under 4.
The script, which takes 17 minutes, was not run again.

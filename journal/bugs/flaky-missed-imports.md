# A test of missed imports failed now and then

State: fixed. Part of X45.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** `TestANodeFetchesOnlyTheImportsThatItMissed/from_two_peers` failed 1 run in 195, and 1 in 400 when it was run again. That run found new segments of 5, 4, 20, 16 and 52 rows: 97, where 96 are allowed.

**Cause.** The test was wrong, and the node had fetched only what it missed. The segment of 52 rows is the merge of the other four and of two older ones, of 3 and 4 rows. The test listed the segments in a copy of the disk as a power cut would leave it. The store does not sync the removal of a merge's inputs, since it removes them again at a start. So the copy had the inputs and the result, and each row was counted twice. That passed the limit only when the random hash key gave the node over half of the rows.

**Fix.** The test lists the disk as it is, once every goroutine is idle. Its limits, timing and workload are the same. It is stricter in one way: a large segment that had been removed could count as kept before.

That wait exists only on the simulated clock, so the first mend crashed CI's run on the real one. That run now judges the answers of these tests, and leaves the count of rows to the simulated run.

The mended test passed 1,000 runs of 1,000.

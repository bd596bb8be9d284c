# Decisions that never reached the bucket were removed with no gap

State: fixed.

Found by an independent tester (a model).

**How it showed.** While the bucket refused a node, most of 10,000 decisions vanished. There was no gap, count or alert.

**Cause.** Rotation removed the oldest files whether or not they had been shipped.

**Fix.** Such a file is counted before it is removed, and the count becomes a gap. The file's own gaps are told again, so the gaps that remain add up to all that was lost. Nothing is removed while it is being uploaded, or once the node is stopping. A stop that leaves files unshipped names the oldest among the node's data, and the next start writes a gap if that has gone. A failing bucket has a metric and an alert, and status names both it and dropped decisions.

Keeping the old files and dropping new decisions would need no counting. But the log could then write neither its gaps nor its checkpoints.

**Cost.** While the bucket fails, the writer reads each file once more. The disk may pass `keep` by one file, and at a stop by what was still in memory.

**Tests.** `TestEveryDecisionThatIsRemovedUnshippedIsInAGap` and `TestFilesThatWaitedForTheBucketAndHaveGoneAreAGap`.

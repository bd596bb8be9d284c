# A probe's reply could pass for one that disowns a node's record

State: fixed. It came with [the second fix for a missed swap](node-misses-lone-swap.md), and was in no release.

**Found by** an independent tester (a model), reading that fix. It was not shown on real processes.

**How it would show.** After `--accept-loss` under a leader of an earlier release, a node could stop and say that the log had lost its records.

**Cause.** The fix added a fifth number to the reply. With no timing and the log's first members, the five were those that stand for a disowned record.

**Fix.** That marker has six numbers.

**Cost.** None.

**Test.** `TestNoProbesNumbersPassForADisownedRecord` fails without the fix.

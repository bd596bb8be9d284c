# Sustained writes fail checks

State: the load below [now holds for ten minutes](../write-garbage.md#measured-afterwards), in one run. The floor under the limit on writes remains, and so does its marked test. X24.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** One node on four cores, with its memory capped, took 20,000 writes/s beside 120,000 checks/s. At 0d57b4c it failed 0.3% of checks in five minutes and 24% in ten ([delta.md](../delta.md)). No answer was wrong.

**Cause.** Writers are slowed by the debt of merges, and hardly by a lack of processors. A busy node's limit never fell below that for an eighth of its cores, and that admitted more writes than those cores could apply.
[The governor](../governor.md) has since made the floor half a core's worth, or about 50,000 ordinary writes a second, which is still above this load.
The data also grows by up to a half in the ten minutes, and the cap does not, so lists go to disk and each check costs more.

**Fix.** None. [The door on writes](write-flood.md) bounds what the log is offered, and this load is within what the log can take. The first 75 s [are as they were](../cost-of-the-fixes.md).
A run of ten minutes on one core, with a quarter of the data and of both rates, failed 35% of checks. Other work shared that core, so it shows only that the bug remains.

**Tried since.** A build without the floor of half a core. A node on one core of a busy machine was offered 150,000 checks and 20,000 writes a second for 8 s, twice with each build.
With the floor it answered 78,000 and 61,000 checks a second, and saved 16,800 writes. Without it, it answered 65,000 and 59,000, and saved 10,800 and 11,800, whose median rose from under 50 ms to over 1 s. So writers lost and checks gained nothing, and it was not kept.

**Considered, and not built.** A limit that halves while the node has no spare processor, or refuses checks. The leader keeps the whole cluster to its nodes' limits. So one key's flood of checks on two nodes would then hold up every revocation, which is worse than refusing some of those checks.
A floor under that limit would have to be above the target's rate of writes, and would then not help here. Cheaper writes and merges are speed work.

**Test.** `TestANodeWithNoSpareCoreAsksForNoMoreWritesThanItCanAfford` shows the first cause, and is expected to fail.

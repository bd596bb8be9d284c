# Large writes made nodes with little memory refuse checks

State: fixed.

Found by the fault test, `pemba chaos --for 60m --seed 1`, with 15 nodes and five voters on eight cores.

**How it showed.** Both `large-writes` episodes of the first 20 minutes ended with "stopped serving", for six nodes and for one. Most of them held a whole copy, and the longest refusals lasted about 5 s.

**Cause.** A build that logged each step repeated it, and showed two mistakes.

- A node's limit on writes falls only once it has applied a write, and the leader paid for a large write as it appended it. At the old limit that took a tenth of a second, so the next one followed as soon as the nodes had applied the first. Large writes went in pairs, about 1.5 s apart.
- A node stopped following the log at three times its delta's budget, which is 8 MiB on a small node. One write of 15.7 MiB took the debt to 2.06, and a pair to 4.02.

A node looks at its debt once in 16,384 updates. When that look fell after a pair, it waited for its merge. The ten long waits of one run took 0.9 to 6.2 s, and the two nodes that waited over 4 s refused checks.
Voters committed each write in 0.2 to 1.3 s, so the dating of proofs by the last commit was not the cause.

0d57b4c has the same code, sends the same pairs, and reached a debt of 4.95. It passed four episodes on the same cores. In the two that were traced no node waited, so no look fell on a high debt. The fourth version's build failed three episodes of five, which is too few to say that it was worse.

**Fix.** The leader pays for a large write when the nodes have applied it, at the limit that they then report, so the next waits for their merges.
A node stops no sooner than at 1.75 times its budget, where its limit is lowest, and 48 MiB more, which is room for what may be on its way by then. No proof has changed.

| Build | Cores | Episodes | Failed | Waits for room | Proofs seen over 2.5 s old | Large writes acknowledged |
|---|---|---|---|---|---|---|
| Before, traced | 8 | 2 `large-writes` | 1 | 10 | 64 | 22 of 32 |
| After, traced | 8 | 5 `large-writes` | 0 | 0 | 0 | 48 of 80 |
| After | 8 | 7 `write-flood` | 0 | | | |
| After | 6 | 3 of each | 0 | | | 24 of 48 |

In the traced run after the fix, 5 of the benchmark's 162,975 calls failed, which broke no promise. Their cause was not found.

**Considered.** Heeding the lowest limit for large writes would protect the slowest node too, but one slow node is promised to slow no write. So a node that merges much more slowly than all the others still falls behind, and others answer for it.
The slowest reached a debt of 4.65 here, of the 7.75 that it now may.

**Cost.** The delta of a node with a budget under 38 MiB may grow by up to 38 MiB more before the node stops. Large writes are a little slower while nodes are in debt: the rest of those in the table were refused or timed out.

**Not repeated.** An earlier run on six busy cores had the lead change in a `write-flood` episode. That did not happen in these ten, though on six cores some voters briefly lost sight of the leader.

**Tests.** `TestALargeWriteWaitsForTheLimitThatTheLastOneLeft` and `TestANodeHasRoomForTheWritesThatAreOnTheirWayWhenItAsksForFewer` failed before the fix.

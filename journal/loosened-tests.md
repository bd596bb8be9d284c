# The tests that the fifth version loosened

**The problem.** A review of `de224f49` listed some twenty tests that had been loosened or cut down. A test that was right must be put back, and the system mended or its fault recorded.

A reader (a model) that made none of these changes read each one, and ran the old form where that still made sense.

## Put back

| Commit | What had changed | What the old form shows today |
|---|---|---|
| c31bb0e5 | The test of fairness in a flood went | It passes with two or three nodes, and fails with eight. That is [an open fault](bugs/flood-starves-slow-nodes-writers.md) |
| c31bb0e5 | Heavy writes lost their bound of 2.5 s, and their writes of 1 and 2 MiB | It passes, as `TestHeavyWritesOfEverySizeSpendLittleTimeInTheLogsQueue` |
| 045590de | A home that was cut off from the log became one that is 1 s late | With one cell the check is refused, which is [deep-groups-have-one-home](bugs/deep-groups-have-one-home.md). With two it is answered, as `TestACheckGoesOnWithoutHomesThatAreCutOffFromTheLog` holds |
| 7b51c30a | `TestSubproblemSeeds` lost a round of imports and half of its writes | It passes |
| faba76c2 | Assumed relationships got fewer random cases | It passes |
| 536f36b7 | A check after a missed swap could be `UNAVAILABLE` | It passes, since [the fault](bugs/missed-swap-check-refused.md) is fixed |
| ed9ccdfc | The rolling upgrades excused refused imports | They now start from the fifth version, and excuse none |

## Left as they are

| Commit | Change | Why it stands |
|---|---|---|
| 64cf03e4 | A frozen node is blamed only once the sound ones have the revocation | The old test was wrong: with no token, a sound node may be 5 s old. The new one also checks those nodes |
| de224f49 | A read through the proxy was given the write's token | The old test was wrong in the same way, and wants the same rows |
| c1366823 | A slow leader's test allows one more term | Only if it has seen the winner hand over by choice, and it still counts terms exactly |
| eb3cd73f | Two lags went from 650 to 550 ms | The rule's margin went from 200 to 100 ms in that commit, so they are as near to it as before |
| 0328bd2d | `voter add` is tried again | Only on its refusal of a voter that has not finished starting, which is true and changes nothing |
| 5d7bcec7 | Offboarding has no bound on the real clock | It has the same bound on the simulated clock, and a real one would time the machine |
| f098ae79, 9e79f3ea | The asker owns chosen objects | Chance sometimes left nothing to test. The assertions are the same |
| 3b1f3a08, 4cbf4364 | They wait for the background before they count reads | The first leaves out reads that no check made, and the second counts more |
| ee4e9e9c, 4f0c3a00 | A link is given its backlog, and a block its own mapping | The same assertions |
| | A cold list may cost 1.05 reads, and the background's least share is a sixteenth | They follow designs that were changed on purpose, for speed, and no promise rests on either |

The searches of the voters' states that became coarse are in [their own entry](voter-life.md).

## Still lacking

- The simulation still spares a node's journal from a slow disk, and `starveOfPeers` starves no node with the defaults. Those are gaps in what is covered.
- `TestChaosOnSegments` still cannot finish under the race detector on starved cores.

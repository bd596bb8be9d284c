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

## The tests that the work on speed and limits changed

A reader (a model) listed the tests that had become less strict since `21ccd423`. Another, which wrote none of the changes, judged each. None of the old forms was found to show a fault that the product still has.

### Made stricter again

- **`TestStarvedVotersElectALeaderWhileEveryNodeConnectsAgain`** had come to charge only the connections that get a handshake, which is about a third of some 800. Every connection now also pays a fifth of a handshake when it is accepted. In 60 runs all nodes were fresh after 8.5 to 16.1 s, and the limit is still 30 s.
  The old form still fails, but it was wrong. It charged a whole handshake inside `Accept`, in order of arrival, before a voter could know who called or drop the call. A real voter pays that later, in TLS. With the cost at the handshake, the test fails if the turns are taken out.
- **`TestAStartReadsOnlyTheLastMinutesOfTheLog`** saw only the few seconds that a start now reads before it listens. It now measures from where the rest of the reading begins, with the same bound of 150 s. It fails if the replay is made 900 revisions long.
- **`TestSearchesOfTheHaloThatRepeatEachOtherGiveWayToAWalk`** asked only the owner. It now also asks the other node, one level below a folder that it owns, with the same bound. A longer run of another node's folders costs a pass for each, and no test bounds that.
- **`TestAnImportThatIsReadLateIsLabelledWhileTheNextWaits`** paused the second import while its commit was being made. A commit now only lists an overlay, so that pause has no place. The test now requires that the overlay is there when the first import's read goes on. Nobody has yet checked that this form fails without [its fix](bugs/late-import-lacks-labels.md).

### Left as they are

| Test | Why it stands |
|---|---|
| `TestInAFloodChecksAreAnsweredBeforeTheirDeadlinesAndRefusalsEndWithIt` | `21ccd423` had neither the test nor its bound of 150 ms. The bound came and went with [a design that is unshipped](unshipped/flood-relapses-sooner.patch). Without that design, a lasting flood must show itself in full again after each second, and its checks wait meanwhile |
| `TestChecksMatchTheReferenceWhateverHappensBetweenTheirSteps` | `insertEdits` is new, and runs under the writer's lock, where no other writer can come. With the exception taken out, the test's own disturbance waits for that lock for ever. No test yet puts a second reader between its steps |
| `TestALinkYieldsToLongStalls` | It allowed a tenth of the wire during stalls that the link did not cause, which was [the bug](bugs/refill-crawls-on-stalling-hosts.md). The link now uses 0.62 there. Stalls that it causes keep the bound of a tenth |
| `TestAStartGivesWayOnlyOnceListsAreReadFromTheDisk` | It tested `pacerUntilRead`, which the class `Healing` replaced |
| `TestASkeletonIsCommittingOnlyWhileItHasAnImportsLinksAtHand` | It tested `IsCommitting`, which is gone, as is the checks' wait for it |
| `TestAPortThatForwardsSendsAConnectionsLastReplyWithoutATick` | It became `TestAPortThatForwardsSendsTheLastReplyOfAReadWithoutATick`, which still wants the connection's last reply within a quarter of a tick, and a read's last reply too |

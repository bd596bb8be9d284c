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

## The tests that changed after `859a5a8f`

A reader (a model) that wrote none of these changes read every changed line of the existing tests.

### Made stricter again

| Test | What it had lost | Now |
|---|---|---|
| `TestAStoppedBackupIsStillAProblemOnceItsNodeHasLeft` | The node left after a minute, in place of 5 s, and the report before that was not read | Both are back, and pass |
| `TestALaneWhoseQueueTakesASecondRefuses` | Its successors had only deadlines of 1 s, with which the queue is half as long | `TestTheMostPatientRequestsAreRefusedBeforeAnyHasWaitedASecond` has the old rates and the old assertion, at the dispatcher. It leaves out the check from the node's own disk, since each source now has its own queue |
| `TestAWriteThatIsWithTheLogIsNotSavedForARemovedKey` | This expected failure got a deadline, so its old case, which had begun to pass, had no test | That case must pass, as `TestAWriteWithNoDeadlineThatIsLongWithTheLogIsNotSavedForARemovedKey` |
| `TestAWriteWaitsForRoomAndASyncDoesNot` | It forbade every repeat of a sync, which was more than safety needs. Its successors left out `Sync`, and files that are opened again | `TestASyncIsNotTriedAgainUnlessAllItsBytesCanBe` has both |
| `TestAPositionInAnotherOrderIsRefused` | It read only what today's code writes, so nothing held the bytes of the last release's cursors | It has those bytes too |
| `TestASearchOfWideGroupsIsChargedBeforeItTakesMuchMemory` | The old expected failure was wrong, since it also counted a charge that is made beforehand. The new form allowed five times the charge | It allows three times. The most that was measured is 2.2 |
| `TestUntilAnUpgradeEndsACallAssumesInBothHeaders` | In `TestACallMayAssumeInBothHeaders`, no answer rested on what the Go client assumed | One does. The refusal went with format 5 |
| `TestNoTimeMisplacesAWriteWhileAllClocksAreWrongAlike` | Any error passed for this expected failure | Only a write that is left out does. Its old case must pass, under another name |

### Weaker, because the product is

- **`TestAConditionalSchemaIsNotSentWhereItsConditionWouldBeIgnored`** now holds only for the command. Behind a balancer that drops the header, the Go client and the proxy write the schema and then report an error, where they used to refuse first. The old test was right. That is the price of [fitting any rate](bugs/conditional-write-never-fits-rate.md).
- **`TestRollingUpgrade`** no longer starts from the sixth release, which is refused on purpose. `TestUpgradeRefusesTheSixthRelease` holds the refusal with the real programs, and `TestUpgradeEndsWithoutADeadNode` has its old assertions from the seventh.

### As strict, or stricter

| Test | Why |
|---|---|
| `TestARegionCanBeLostAtAnyMomentOfItsVotersSwap` | It founds its log at format 6. The old form fails one case of 32, in both of two runs. Its write gets a conflict, since the new leader raises a log of format 5, and a second try is saved. No node serves at that format, so the old form was wrong |
| `TestANodeThatReadsPastTermsThatItMissedLearnsThemAll`, `TestAWriteBearsTheTrueTimeOrASpanThatHoldsIt`, `TestVersionsShowAndSoDoesWhoHoldsTheFormatBack` | The same assertions, at what is now the oldest format |
| `TestNoVoterResumesWhileAnEarlierReleaseCouldRun`, `TestALookupBeforeFormatSixNeverHurries`, the first lines of `TestTheSchemaConditionIsNeverIgnored` | They went with their gates, since nothing is served below format 6 |
| The cases of reordering in `preview` | A reordering is now proved from the schemas, and must pass with any sample. The cases that need an evaluation have an edit that cannot be proved, and still count the objects |
| `TestACutBetweenTwoVotersThatDoNotLeadIsAProblem` | It was an expected failure. Its successor asks every node, and wants the link named first. It cuts the two regions, and not only their voters |
| The counts of working voters in `status`, "region is down", and the page's "(partial)" | They follow new words, and are as exact. The old counts called a survivor dead |
| `TestACopyOfTheClusterIsToldTheCommand`, `TestARestoreEndsWithTheCommandThatPromotesIt`, `TestAgainstARealServer`, and the mixed cluster of `TestRollingUpgrade` | They assert more |
| The searches of `life` | The new moves have no budget in the earlier searches, which lose no path |
| The model of a flood and the benchmark in `front`, `abandonChecks`, `hog`, the records' codec | They follow the product or share their set-up, with the same bounds |
| `TestASyncThatFindsTheDiskFullWritesItsBytesAgainOnceThereIsRoom` | Its disk is full for 2 s in place of a minute, which is still eight tries |
| `TestUpgradeOfAClusterThatTheSixthReleaseFounded`, and the test of the last protocol in `mesh` | The first gained a step, and the second follows a signature |
| The other expected failures that now pass | Their bodies are the same |

### Earlier changes that had had no second reader

| Test | Verdict |
|---|---|
| `TestAKeyIsKeptForADayIfThereIsRoom` | As strict. The day in memory is still held for logs with no index, by `TestAKeyIsKeptForADayWhileVotersHaveNoIndex`. With an index it is held by `TestEveryKeyIsKeptForADayAndThenItsSpaceIsFreed`, and `TestAKeyIsKeptJustWhileAnIndexMayHaveMissedIt` tries the repeat in each second between the two. The two cases of crowding went with their bounds |
| `TestAKeyCountsAllTheLogThatItKeeps` | It went with the bound that it tested, and [its bug](bugs/keyed-flood-frees-no-space.md) was that a key held the log for a day. `TestAKeyIsKeptJustWhileAnIndexMayHaveMissedIt` requires that none does so for more than a few minutes, whatever was logged, which is stricter |
| `TestReadersAreRightWhileSubjectsThatHaveOverlaysAreShed` | As strict, with its two earlier reads. It still fails if [its fix](bugs/shedding-drops-overlay-first.md) is taken out |
| `TestEveryPathLogsWhatItsClientWasToldOnce` | Its new cases are stricter, but its helper had come to accept any of three keys on each line. **Restored**: each test names the key that it expects |
| `TestAHardwareClockThatKeepsJumpingRefusesNoCheck` | It allowed a check 1 s during the jumps. **Tightened** to 150 ms, since no check took over 65 ms, which is one trip to the voters. The first form, with no delay, could hide a real freeze |
| `TestNoRecordBearsASpanThatAnEarlierReleaseCouldNotRead` | The condition had no test. **Restored** as `TestNoRecordBearsASpanThatItsFormatLacks` |
| `TestAFollowerMissesNothingAcrossAnUpgrade`, `TestTheHashKeyOfAnOlderClusterDoesNotGiveWholeIDs`, `TestSearchesThatMustFindALoneLinkEarnAHubThere`, `TestAJoinedNodeServesAfterAPowerCutWithoutItsSeed` | These had been restored, and each holds what it was restored for |
| `TestWritesAreLimitedButNotStoppedWhileChecksQueue` | As strict as it can be, since it wants exact values. Only a measurement could show that checks are unharmed, and none was made |
| `TestDamageToAnyFileOfAVoterCostsNoKeyAndNoWrite` | It stands. Every run of CI harms every file, without the race detector |
| The bound on `Newer`, and the selections by time that may be refused | They cannot be restored: the old forms were met only by designs that gave wrong answers |
| `TestChaosOnSegments`, `TestResumptionSeeds` | They stand, with the gaps that [are recorded](replaced-tests.md). More seeds need only a flag |
| The six simulations that excuse any `UNAVAILABLE`, the journal that is never slow, and the faults that `pemba chaos` lacks | **Still lacking.** They were never stricter, and nobody has tried the rule of the other simulations on them |
| `.ci/skips.txt` | **Not as strict as it could be.** CI installs haproxy, Chromium, PostgreSQL, Helm and SeaweedFS, yet would pass if their tests were skipped |

### Looking for rare failures

The reader ran 114 new or changed tests about 2,000 times in all, on three crowded cores, and none failed. Of those, 15 also ran with the race detector, and 34 under `.ci/slow`.
The slow ones ran only two to a dozen times each, which cannot exclude a rare failure. The tests of real upgrades and of the Node.js client were only read.
`TestTheTimeoutOfAWriteOverHTTPRunsWhileItWaitsInTheSocket` is the likeliest to fail: it allows the kernel's count of ticks to be only 10 ms late. It passed 19 runs.

## The tests that changed after `213abcee`

A reader (a model) that wrote none of these changes read every changed line of the tests. No test of `213abcee` was deleted.

| Test | Verdict |
|---|---|
| `TestRoundTrips` in `change` | Its one proposal with `OnlyDeadline` had gained a lease, so the form without one was no longer tried. **Restored**: every proposal is now tried with a lease and without |
| The fingerprint of the searches of `life` | As strict. It only tells more states apart |
| `TestACopyIsKeptThoughItMissesEveryImport`, `TestAHubsCentreDoesNotOutliveItsPlan`, and the key file of the tests for Node.js | As strict. Set-up moved unchanged into helpers, and the file gained a key |
| `MakeWatchedChecksCostly` | As strict. It gained a kind of resource that no earlier test names |
| The new-enemy check of `pemba chaos`, the OIDC tests' move to an issuer on HTTP, the expected failures that now pass, the mocks in `write`, `unprovedUses`, `TestARegionRulesOutOnlyThoseWhomItDoesNotLeadTo` and `TestARestoredSkeletonHasTheHubsThatItsSearchesHadEarned` | As strict. Another reader (a model) judged these first, by reading |
| `TestAScanPaysForEachPageBeforeItReadsIt`, which was itself new. This verdict is from before the fix's last try, whose test bounds every page at 1 MiB, and pays for none beforehand | **Its two successors are weaker in one way, as [the product](bugs/deletions-pages-pass-limit.md) is**: three pages may be read before they are paid for, and any page may be twice its charge as it is read. They add that no row is visited before its page is paid for, that rows come in order, that short rows cost little, and that a scan which had to wait reads its page again |

### Looking for rare failures

The reader ran 72 new or changed Go tests on three crowded cores, with `-cpu` 1, 4 and 32: about 21,000 runs in all, 7,400 more with the race detector, and 1,600 under `.ci/slow`. None failed.
Most of those runs were of quick tests. A few slow ones had only 6 to 60 plain runs each, and most simulated clusters had 3 to 15 with the race detector, which cannot exclude a rare failure.
The three new tests for Node.js passed 31 runs. The new case of `TestRollbacksKeepEveryZoneReady`, which CI skips, was only read, and of the searches of `life` only the short ones were run, once.

Two new measures of the heap have room. Stored schemas took 0.76 to 1.09 of their estimates, where 0.5 to 1.25 passes. A row's versions took 7,226 to 7,231 KiB in 120 runs, where the two tests need 3,200 to 12,800.

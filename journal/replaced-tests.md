# The tests that were replaced

Each section judges one set of changes, and the newest is last.

38 of 0388a78's Test functions are gone, and no Fuzz function. A reviewer (a model) that wrote none of the changes looked for each one's successor.
It compared the code where a row is marked *read*. The other rows rest on the commit's new tests, the author's account or an earlier review.

| Test | Successor, or why there is none |
|---|---|
| archive `TestARestoreKeepsARevocationFromAfterItsBackup` | An expected failure. `TestARestoreIsAsOfItsBackupAndRefusesLaterTokens` asserts the defined behaviour |
| simulated `TestAStoredMisspeltBanDoesNotAllow` | Likewise: `TestAStoredDeadArrowExcludesNobodyUntilItIsCorrected` |
| feed `TestANodeThatWasFrozenTrustsNoOldProofBeforeItHasProbed` | Likewise: `TestANodeThatHasJustWokenTrustsItsProofButProbesPastIt` |
| voter `TestLoneVoterThatIsPutBackWholeAndCutOffDoesNotLead` | Likewise: `TestAWholeMembershipThatIsPutBackAndCutOffLeadsUntilItReachesTheLog` |
| api `TestALaterPageListsNoRevokedRow` | Likewise: `TestALaterPageIsOfTheFirstPagesSnapshot` |
| gateway `TestNoPartOfAStreamLooksWhole` | Likewise: `TestAStreamThatIsCutBetweenLinesIsAShorterStream` |
| api `TestALimitedKeyLearnsNothingOfOtherTypes` | An expected failure. `TestNoCallTellsALimitedKeyWhetherANameOutOfItsReachExists` and `TestALimitedKeysAnswersFollowTheSchemaIntoOtherTypes` |
| store `TestEverySwapAmongTheSecondReleasesSegmentsIsNoticed` | *Read.* An expected failure, with no successor. The promises now assume that such files are not swapped |
| archive `TestAReplacedRunThatNeverCommittedStopsNoOther` | *Read.* That resume is now refused: `TestAReplacedRunWhoseCommitMayYetLandIsNotResumed` |
| archive `TestTheLateCommitOfAReplacedRunIsNotASecond` | *Read.* The same, and `TestTheLateCommitOfANamedRunIsNotASecond` |
| e2e `TestUpgradeFromTheFirstReleaseKeepsEverySnapshot` | `TestUpgradeByAFullStop` |
| e2e `TestUpgradeLetsNoOldNodeRepeatAKeyedWrite` | `TestUpgradeRefusesOlderProcesses` |
| e2e `TestUpgradeOfASingleNodeRaisesItsFormat` | `TestUpgradeOfASingleNode` |
| e2e `TestUpgradeRefusesKeysWhileAVoterWouldStopAtThem` | Such a voter cannot connect. **Lost:** its run of `status --can-stop` against an old node |
| e2e `TestWhatTheLastReleaseWroteOpensWhole` | Renamed for the first release |
| simulated `TestNewSyntaxWaitsForTheUpgradeToFinish`, voter `TestASwapThatAnEarlierReleaseHasFinishedMayBeRepeated`, fetch `TestWhatTheFirstFormatAddsIsPassedOver`, store `TestTheOldFormatIsWrittenAsTheSecondReleaseWroteIt` | They served only programs before 0388a78 |
| schema `TestSyntaxThatEarlierReleasesRefuseWaitsForItsFormat` | `TestCommentsInCaveatsAndLineBreaksAfterAnEllipsisCompile` |
| bulk `TestTheRecordSuitsTheOldestHolder` | *Read.* Its check of the touched lists was lost. **Restored** in `TestAnImportsRecordNamesTheListsThatItTouches`, for both kinds of import |
| mesh `TestANodeOfAnEarlierReleaseIsTakenAtItsAddressUntilProofIsRequired` | `TestAnOldProcessIsNotCalled` |
| mesh `TestFramesArePackedOnlyForAPeerThatAgreed` | `TestAPackedFrameTravelsCompressed` |
| mesh `TestLingeringCallsShareAFrameUntilOneIsInAHurry`, front `TestRepliesLinger`, pace `TestPacedWorkIsNotTakenForChecks`, fetch `TestAFlushThatIsHeldUpHidesNoLinkFromOthers` | Their code is gone: lingering, sampling of processor time, and flushing under each link's lock |
| pace `TestBackgroundWorkGetsWhatChecksLeaveHoweverManyItsWorkers` | `TestOwnersShareWhatChecksLeaveHoweverManyTheirWorkers`. The least share is now 1/16, where it was 1/8 |
| fetch `TestAPeerThatIsStartingCountsAsSlow` | *Read.* `TestASlowOrColdPeerIsPassedOverUntilItAnswersInTime` |
| fetch `TestPatienceFollowsMostPeersAndNotOne` | *Read.* `TestTheWaitThatIsAllowedFollowsMostPeersAndNotOne` |
| replica `TestATransferIsGentleWhileEitherEndIsBusy` | `TestATransferIsPacedOnlyWhileEitherEndIsBusy` |
| segment `TestAColdListCostsOneRead` | *Read.* `TestAColdListNearlyAlwaysCostsOneRead` is **weaker**: 1.05 reads on average, for documents only. Lists are now made from rows, which can span blocks, so the old bound cannot hold. It bounds a cost, and no answer |
| segment `TestCopiedAnchorsEqualAddedOnes` | *Read.* `TestCopiedRowsEqualAddedOnes` |
| skeleton `TestASkeletonThatCannotGetAnImportIsFilledAfresh` | `TestImportsThatCannotBeReadLeaveTheRestServingBesideASuccessor` |
| skeleton `TestOnlyASchemaThatNeedsOtherLinksCostsTheSkeleton` | `TestAChangeOfSchemaCostsOnlyTheLinksThatItAdds` |
| store `TestAFlushRestsOnlyWhileTheNodeIsBusy` | No successor: 253a67b removed the pacing of Pebble's flushes, and the test with it |
| store `TestACopyIsSentInTheFormatInForceAndTakenOnlyWhereItBelongs` | `TestACopyIsSentInAFormatThatPeersReadAndTakenOnlyWhereItBelongs` |
| store `TestOnlyAScanThatPassesOverManyRowsWaitsForATurn` | *Read.* The turns are gone. `TestAScanGivesWayForWhatItExaminesThoughItFindsNothing` |

Three tests kept their names and lost an assertion. All three were read.

| Test | What it lost | Verdict |
|---|---|---|
| `TestTheLimitOnWritesFallsWithTheDebtAndMergesLiftIt` | A busy node limits writes | Now only queued checks do. `TestWritesAreLimitedButNotStoppedWhileChecksQueue` asserts both cases, and bounds the limit |
| `TestSlotsAreSpreadEvenlyOverEnoughMachines` | The result of `nodesOnMachine` | That function is gone |
| `TestDamageToAnyPartGivesAnErrorAndNeverAWrongAnswer` | Damage to lists and their index | Not justified: older files have both, and long lists an index. **Restored**, for both formats |

## Tests that changed when loads came to be sorted once, and with subproblems

Another reviewer (a model), which wrote none of these changes, read each one.

| Test | What changed | Verdict |
|---|---|---|
| bulk `TestAnIndexHoldsExactlyWhatWasAdded` | Removed with the validators' index | As strict: store's `TestAStagedSetHasExactlyTheRowsOfItsSlots` asks what replaced it for present, absent and nearly equal rows |
| `TestUpgradeEndsWithoutADeadNode` | Three of its four imports into a mixed cluster must now be refused | **A weaker promise.** The old test was right, and the product gave up [those imports](sort-once.md#what-it-costs). The new one is exact about the refusals, and that they leave no row |
| The rolling upgrades under load | A mixed cluster may refuse an import stream | **Weaker**, for the same reason. They first excused any passing failure of that call, and now excuse only two: an upgraded node's refusal, and an old node's report that too few regions took the rows |
| `TestChecksAreRightWhenTheSkeletonDoesNotFit` | It turns off the halo and the cached results | Its assertions are all there, but it no longer ran a partial skeleton with the defaults. **Restored** as `TestChecksAreRightWhenTheHaloHasWhatTheSkeletonOmits`, without the count of rounds |
| `TestASortThatIsShortOfRoomFreesItsPileAndGoesOnAfterACrash` | It stops the sort at the first freed file, not at the fiftieth segment | The same assertions |
| `TestALoadNotesItsScenariosToo` | It looks for a scenario's row at the noted snapshot, and no longer compares that with the head | As strict about the rows |

## Tests that changed with the saved skeleton, hubs and extended ids

A third reviewer (a model), which wrote none of these changes, read each changed line of the existing tests, and did not run them. One Test function is gone, and it is in the first row.

| Test | What changed | Verdict |
|---|---|---|
| skeleton `TestATrailIsTakenOnlyAsFarAsItsLinksHold` | Renamed `TestAHubIsBelievedOnlyWhileItsLinksHold`, since hubs replaced trails | As strict. It keeps every comparison, adds one while the link is cut, and cuts some by an import |
| `TestChecksAreRightWhileTheSkeletonIsInTransit`, `TestANodeIsStartingUntilItsSkeletonHasItsSubjects`, and the simulation's `starveOfPeers` | The node loses its saved skeleton before it restarts | As strict: they still test a transfer. They say nothing of a restored skeleton, which had [a fault of its own](bugs/restored-node-serves-cold.md) |
| The chaos faults `kill-layering` and `kill-joining` | A trap catches the work. The first also keeps its victim busy | The same patience, and stricter in that an earlier run's stacks no longer count. **The workload differs**: it has more checks, but kills a merge of two imports where an idle victim merged six, and no longer kills at misses |
| The simulation's match of a schema with its record | It takes the retained kinds from the record | The text is still exact. It does not judge the choice of those kinds |
| The voters' searches in `life` | A loss is excused while most disks are old and no rollback has been declared | As strict. That applies only to the new searches, which have epochs |
| `TestParseNamesTheCause`, `TestSyntaxAgreesWithPatterns` | `a.b` now parses, and the schema refuses it | As strict. `PlainID` is held to the old pattern |
| `TestANodeThatMissedASwapFindsTheVoterInItsConfigFile` | Its first check may be `UNAVAILABLE` | As strict about answers, and it adds two checks that must allow. [Flaky tests](flaky-tests.md) has the reason, and the other changes of that kind |
| `TestOfferedTwiceWhatItsNodesTakeItRefusesTheRestAtOnceAndRecovers`, `TestOnlyTheKeyThatCommitsASharedLoadCanAddToIt` | Their bodies are shared with new tests | The same load and assertions |

The other changes follow a new signature or add cases.

## Tests that changed with imports that are read ahead, and shared gates

A fourth reviewer (a model), which wrote none of these changes, read each changed line of the existing tests since 7574183c. No Test function is gone.

| Test | What changed | Verdict |
|---|---|---|
| The simulation's `starveOfPeers` | The starved node never reads an import ahead. One node of each region always does, and the run must see that | As strict. Its seeds, delays, load and assertions are the same, and the starved node takes the path that it took before, which a node that misses an announcement still takes. **It no longer starves a node that has the defaults.** Seeds 0 and 2 passed once with those, without the wait for held checks |
| `TestNoRangeIsBannedWhereHugePagesNeedNoAdvice` | Its block is a mapping of its own, in place of a part of the heap | As strict: the same assertion, free of other tests' advice |
| `TestALaterPageOfATangledLookupTakesNoCheckForEachResult` | It is no longer marked as a known bug | Stricter |
| `TestACachedCoverEqualsOneThatSeeks`, `TestANarrowCoverSparesTheFirstWideOneItsSweep` | They call the new background work, which now makes the tables | As strict. The first now compares both forms of a sweep, on the same seeds |
| The two tests of an accepted loss in `simulated` | They share their steps | The same steps and waits |

The other changes follow a new name or signature, or add cases.

Another model read two later changes, and found both as strict. The body of `TestEmptyVotersFoundNoClusterBesideADemotedOne` moved unchanged into a helper.
`TestAHaloTakesInTheUpperLevelsThatLongSearchesLack` now gives its asker a third of the top groups, where chance sometimes gave it none.

## Changes that came with the fixes of de224f49's faults

Independent testers (models) read most of these. The last column is their verdict.

| Test | Change | Verdict |
|---|---|---|
| `TestSavedSkeletonSeeds`, `TestAFileThatIsInAnyDoubtIsThrownAway` | A skeleton of an earlier schema must now be restored, where it had to be thrown away | As strict |
| `TestRandomCasesMatchTheReferenceAcrossRestarts` | Such a skeleton may read from the owners until it is saved again | As strict on answers, and weaker on cost |
| The sample "spreadsheet" in `archive` | Its padded id has a padded type beside it, since a space beside an id alone is now refused | Weaker, on purpose |
| `TestOneClockOfTwoThatIsAheadDoesNotMoveTheTime` | It expects a dispute, and allows the time 5 s | Stricter in one way, and looser in the other |
| `TestAVoterThatDoesNotKnowOfItsVoteCommitsNothing` | Its emptied voter starts at its own address | A first form, with an override, was weaker. This one is as strict: it loses the write in 5 runs of 5 with the pause of writes taken out |
| `TestNoCutOfTheFileMakesANewKey`, `TestTheHeaderOfAssumedRelationships` | They expect the new refusals | Stricter |
| `TestAddingAVoterSaysIfThereWasNoneToReplace` | It asserted the fault. `TestOnlyTheRepeatOfASwapSucceedsWithoutAVoterToReplace` replaces it | None was called weaker |
| The witness of `pemba chaos` | If both watchers have lost the log, the run still fails, but only what the log covers is judged | As strict, or stricter |
| `TestAGroupGoesBackToAnUnrelatedClusterOnlyOnceItsOwnHasStopped` | It asserted the move that was the fault. `TestAGroupGoesBackFromACopyOnlyOnceThatHasStopped` has the same steps with a copy | It was first deleted, which a mutant showed to leave a guard untested. This form is the one that the reader asked for |
| The damage in `TestSavedSkeletonSeeds` | It renamed teams, and so left a file that had none whole, and then required that it be refused. It now renames objects of another type in that case, and fails if it changes nothing | As strict |
| `TestAStreamThatIsCutBetweenLinesIsAShorterStream`, `TestAStoredDeadArrowExcludesNobodyUntilItIsCorrected` | They asserted faults, and are expected failures again | As strict, or stricter |

## Later changes of the same kind

An independent tester (a model) read the changes to existing tests and harnesses from f8f49a8a up to 0f77d77d. It ran the quick searches of `life` at 1e445524, and judged the rest by reading.

| Test | Change | Verdict |
|---|---|---|
| The searches of `life` | A path ends at the fourth time that two processes outbid each other (`maxOutbids`) | The earlier quick searches lose no path. By the journal, one earlier deep search loses 90, so it is slightly weaker. The reason is good, since such paths may have no end |
| The new searches of `life` with reboots | They count a superseded host as an old disk, and leave out moves that pass the budget for those | The earlier searches are unaffected |
| Four deep searches of `life` | They are fine again, as first written | Stricter. "Three, a swap" and "five, a promotion" are still coarse |
| `withoutAddresses` in `life` | It takes out seats too, since they prevent the same loss | It no longer shows that the rule on addresses is needed by itself. The search of the real code is as strict |
| `TestElectionsBetweenTwoClocksLoseNoTime` | With a clock an hour ahead, only the process restarts, where the machine lost power | Weaker. The reason is good, since that case is now refused on purpose, but this test should have kept it and accepted the refusal |
| `TestOneClockOfTwoThatIsAheadDoesNotMoveTheTime`, `TestALoneVoterFollowsAClockThatReturnsFromAStepBack` | They require a dispute, and the second requires the true time where it expected one a minute behind | Stricter |
| `TestANodeMakesCallsUntilTheFormatHasRisen`, the runs by calls of the tests in `feed`, and `earlier-release.txt` in `fitness` | They were deleted with the code for the fourth release | As strict on the code that remains. The runs by streams are unchanged, and `dismissed.txt` keeps the other assertions |
| `TestAFileThatWasCutBetweenLinesIsAShorterFile` | It asserted the fault, and is now an expected failure | Stricter |
| `TestNoCutOfALargeFileChangesARowInAnyForm`, `TestALastLineNeedsNoEndIfItIsClosedOrItsFileIsShort` | They have new names, and hold short files to the same rule | Stricter |
| Other tests of imported files | Their samples end with a newline | As strict. The former samples are now refused, which has its own test |
| `TestTheNoteOfAReleasedProgramIsFoundInAnyEpoch`, `TestPartsInCommonDoNotMakeANoteThisJobs` | They expect the refusal of a job that may have committed. The first then requires a new run to use the staged parts | As strict on data. One resumption that worked is refused, on purpose |
| `TestAKeyHoldsUnderAnotherNameAfterARestoreDuringAnUpgrade` | It was an expected failure. The restore must now be refused until the format rises | As strict on the retry |
| `TestAPlanNamesEveryPermissionThatAnyEditChangesAndItsExamplesAreTrue`, and one case in `preview_test.go` | A plan may be unproved, where none could be. Those may not outnumber the plans that pass, and each comparison must be whole | Weaker on how often a plan passes, on purpose. A new test holds passing plans to assumed relationships |
| `randomcase` | It replaces dead bans by `nil`, unless asked to keep them | Narrower, since servers now refuse such answers. A new random test covers checks with dead bans, but lookups have only fixed cases |
| `TestACheckPastTheLimitOnWorkIsAnErrorAndNotAnAnswer` | It uses a clique, since its chain is now answered | As strict. The chain is tested in `eval`, with far fewer steps allowed |
| `TestASavedHaloIsUsedOnlyIfItIsBeyondDoubt` | A halo of an earlier schema must now be restored, after two real changes of schema | As strict |
| `TestTokensAreToldApartAfterMoreElectionsThanTheListHolds` | It runs at format 4, since format 5 keeps every term | As strict, with the new test for format 5 |
| `TestTwoLeadersShow` | It first requires that there is no second leader, and then overrides to get one | Stricter |
| `TestAllOfAGroupsRoutersFollowAnEndpointToAnotherCluster`, `TestNoKeyGoesBackToAClusterThatTheProxyHasLeft`, `TestAClientFollowsItsEndpointWhole`, `TestAClientWorksAgainOnceItsClusterIsReplaced` | They make a real restore in place of an unrelated cluster | As strict |
| `TestAGroupGoesBackToAnUnrelatedClusterOnlyOnceItsOwnHasStopped` | `TestAGroupDoesNotFollowAStrayOfAnUnrelatedCluster` replaces it | Stricter |
| `TestEachCallNeedsItsKeysAccess` in `authzen` | An unknown key gets 401 in place of 403, as the manual now says | As strict |
| The checker of `sim` | It excuses a record's time during a dispute, or after most clocks were wrong. It also judges refusals, required permissions and times that have yet to come | Stricter. The excuses apply only to the new runs with wrong clocks |
| `runSubproblemFaults`, `TestAssumedRelationshipsCountAsStoredForTheirRequestAlone` | They have their longer workloads back | Stricter |
| `withTeamsRenamed` in `sim` | It damages another kind of object if the file has no team, and fails if it changed nothing | As strict |
| `testcluster` | A test fails if a call panicked or leaked | Stricter |
| `TestALargeWriteHoldsUpNoOtherToAnEmptyObject` | It was an expected failure. It judges commits and waiting, in place of the proposal's claims | Stricter |
| `TestASlowImportLeavesTheRestInUse` | It was an expected failure. Its import now says which kinds it touches | Narrower. A new expected failure shows what is left |
| `TestAStreamThatIsCutBetweenLinesIsNoShorterStream` | It was an expected failure. It looks for the last line's mark, after a cut at every byte | Stricter. A reader that ignores the mark is a new expected failure |
| The other expected failures that now pass | They lose their marks, and many assert more | As strict, or stricter |
| `group.write` in the voters' tests, which changed earlier | It tries once more if its head was over a minute old | As strict. It repeats only a definite refusal, within the same deadline |

Another read the changes from there up to 0c2bd578.

| Test | Change | Verdict |
|---|---|---|
| The expected failure about watchers in `budget` | Its turn has 56 MiB in place of 64, and a passing test has the largest write | Acceptable. No changed test measures that a watcher holds only two copies |
| The tests of following in `router` | Two cases of following a wiped cluster went with that behaviour | Stricter on refusals |
| The tests of `pemba chaos` | They make eight more calls a second. `TestOnlySlowFaultsAreJudgedByTheirCost` is now `TestSlowFaultsAreJudgedByTheirCost` | Stricter. They use `--safety-only`, so the new rules on refusals do not apply to them |
| `TestALoneVotersTimeOutlastsAClockThatStaysBehind` | It went with [the fix that was taken out](bugs/lone-small-step-back.md) | Right. The fault is an expected failure |

These changed with the fix of [a lone voter's short step back](bugs/lone-small-step-back.md).

| Test | Change |
|---|---|
| `TestALoneVotersTimeRunsOnThroughAShortStepBack` | It was an expected failure that asked for the design which was taken out. `TestALoneVoterAdmitsAShortStepBack` takes its step and two more, and `TestAShortStepBackDelaysNoExpiryPastThePromise` judges P4 by the true time |
| `TestARestartRevivesNoStepThatALoneVoterHadForgiven` | Its steps are 3 s back and 7 s ahead, in place of 4 and 8, since 4 s back is no longer believed. It still fails in both directions without its fix |

## Following a restore

These required a client to leave a cluster that still answered, which is [a fault](bugs/stray-taken-for-successor.md).

| Test | Change |
|---|---|
| `TestAClientFollowsItsEndpointWhole` | For six minutes the client must stay or refuse. The first cluster is then stopped, and the very next write and check must go to the second |
| `TestAllOfAGroupsRoutersFollowAnEndpointToAnotherCluster`, `TestAGroupGoesBackFromACopyOnlyOnceThatHasStopped` | They stop the first cluster's node before they expect the move |

A stop ends a watch by itself, so `TestAMoveEndsTheStreamsOfAClusterThatHasFallenSilent` now shows that a move does.

Two strangers now [pledge before they join](bugs/two-rebooted-voters-wait.md), so the script of `TestTwoStrangersGoOnOnlyIfNoPredecessorCanRejoinThem` has two more pings. A peer's false word no longer loses a write with one lost disk, so that half of the test begins after a power cut, with two.
The search without the flaw runs from both beginnings. A second reader (a model) found it stricter on the real code.

## Many slow rows in the outbox

`TestManyRowsThatFailSlowlyDoNotTakeEveryDeliverysTurn` was expected to fail. It asked that some delivery try no failing row, which stood for a free lock, and it made no revocation. A try [now holds no lock](bugs/outbox-failing-row-takes-every-turn.md), so every delivery may still make one.
`TestManyRowsThatFailSlowlyDelayNoLaterRevocation` takes its place. It has 20 rows that hang in place of 8 that take 6 s, and requires a revocation to arrive before any of them ends.

## Connections that are used again

`TestConnectionsThatHaveBeenFullAreUsedAgain` first allowed exactly the 5 connections that its calls need, and failed once in 10 runs with the race detector. A connection's health check probably still held a stream, but that was not shown. It then allowed 10, which a second reader found less strict: routers that reuse only their newest three or four passed. On that reader's advice it now makes eight bursts in place of three, so that those fail too. The reader could not make the first form fail in 277 runs.

## A renamed client's retry

These required the retry of a renamed client to succeed after a restore, though it [cannot be told from another client's request](bugs/old-backup-takes-quiet-client-for-new.md).

| Test | Change |
|---|---|
| `TestAKeyHoldsThoughItsClientHasAnotherNameAfterARestore`, `TestARenamedClientsRoundsAreNotAppliedAgainAfterARestore`, `TestRoundsFromBeforeTheUpgradeAreNotAppliedAgainAfterARestore` | That retry must get `FAILED_PRECONDITION`. It must still change nothing |

## Other changes that came with those fixes

A second reader (a model) compared these, and those of the last three sections, with their earlier forms. Each was as strict or stricter, but for what is noted. The tests of a renamed client now allow a refusal on purpose, and so do those of a step back of over 3.5 s.

| Test | Change |
|---|---|
| `TestWaySeeds` | It blamed the leader's death for a check whose connections it had cut itself. The first change made no checks on such connections, which the reader called weaker. It makes them again, as the reader asked, and excuses only their refusals |
| The lone voter's tests that use `onOneBoot` | They let the boot end before the clock is stepped. An earlier step is the known wrong clock at a boot |
| The tests of the largest change beside watchers, and of a cover's checks of each folder | They asserted a charge and a count that are gone. Their successors compare each update, and count steps |
| `TestARoutingKeyDoesNotGiveWholeIDs`, and the tests of a second restore, the cover's cache and a stray restore | They are no longer expected to fail |
| The witness's calls over HTTP | Slightly looser: any 503 counts as `UNAVAILABLE`, since that of a stopping node is not JSON |

`TestNodesKeepALoneVotersOldDiskFromLeadingAGrownLog` required a cut-off old disk to lead within 3 s, so that it could then be stopped. Such a voter now [listens for up to 3.5 s](bugs/far-voters-unheard.md), so that case waits 4 s. Its assertions are unchanged.

`TestAWriteBearsTheTrueTimeThoughThatIsDisputed` was an expected failure that asked for a time which nobody knows. `TestAWriteBearsTheTrueTimeOrASpanThatHoldsIt` has the same fault, and asks for [a span that holds it](bugs/doubted-time-dates-writes-early.md).

`TestAStoredNumberIsNotComparedWithDigitsThatRoundToIt` and the expected failure `TestArithmeticUsesNoRoundedNumber` became `TestNoConditionReadsAStoredNumberThatMayHaveBeenRounded`, with all their cases. Three of those, and one of `TestNumbersInAContextArriveAsTheyWereGiven`, wanted an answer from [a number that may have been rounded](bugs/import-rounds-large-int.md), and now want the refusal.

## The last changes to existing tests

A second reader (a model), which wrote none of these, compared each with its older form by reading.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| `TestManyRowsThatFailSlowlyDelayNoLaterRevocation` | It asked for a design, and made no revocation | Stricter |
| `TestAWriteBearsTheTrueTimeOrASpanThatHoldsIt` | It asked for a time that nobody knows | As strict on what can be known. It runs at format 5, so `TestNoTimeMisplacesADoubtedWriteFromBeforeFormat5` was added for the unmarked records of earlier formats |
| `TestNoConditionReadsAStoredNumberThatMayHaveBeenRounded`, `TestNumbersInAContextArriveAsTheyWereGiven` | No: four cases had right answers | Stricter on wrong answers, and weaker on availability on purpose, since those four are now refused |
| The scenarios' evaluator | No | Stricter: it refuses what a write now does |
| The voters' `frailDisk`, which has 100 GiB in place of 50 MiB until it is filled | It could stop the simulated clock, which is no fault of a voter | The same faults and assertions, but **it covers less**: they no longer meet a disk that is both small and slow, on which a voter now reclaims space |
| `TestARevocationGoesOnThoughAKeptLogHasFilledTheVotersDisks`, which writes every second in place of every 15 | No, only slow | As strict on the revocation. The control of the expected failure beside it was removed, which is **weaker**: no test shows that the same writes fit where the log is trimmed |
| `TestALongListIsNotGrownBySteps`, `TestAnAddressThatWasSilentIsReachedWithinHalfASecondOfItsReturn`, `TestAPlainCheckAfterAnImportDoesNotWaitForAnOwnerThatTrails`, the records' codec | No | Stricter, by tighter bounds or more cases |
| `TestALeaderWhoseMajorityNeedsASlowDiskGivesWay`, `TestANewLeaderDemotesNoVoterThatOnlyItCannotHear`, `TestAVoterJustAboveItsFloorRefusesNoWriteThatAMajorityHasRoomFor` | No | Stricter: they are unchanged, and must now pass |

The rest only share helpers or follow a signature.

## The tests of 179c1c54, outside the clients, the proxy and the log

These were checked by an independent tester (a model), who wrote none of the changes. It compared the names of all tests, and read every change that removed a line of a test, through 0ef33eb9.

| Test | Verdict |
|---|---|
| 24 tests of piles, shares, excerpts and meetings | Only renamed. No number or operator changed |
| `TestAFollowerWaitsForAnUpgradeAndMissesNothing`, `TestARestoreWaitsForTheUpgrade`, `TestARestoreWithNamesWaitsForTheUpgrade`, `TestExtendedIDsWaitForTheUpgrade`, `TestNoListIsWidenedBeforeEveryPeerCanServeOne`, `TestACellGrowsPastWhatEarlierReleasesReadOnlyAfterAnUpgrade`, and the first lines of three tests of refusals | They went with their gates. `TestANodeServesNothingAtAnOldFormatButLetsAnotherLeave` holds the rule that replaced those |
| `TestNoVoterCanStopIfAnOldOneMightThenLeadInVain`, `TestOnlyAnUpgradedVoterKnowsWhetherOneOfTheFifthReleaseIsFull`, `TestTheLastProtocolIsSpokenOnlyWhereTheFourthReleaseCannotBe` | They went with the peers that are now refused. `TestAnOldProcessIsNotCalled` has the further protocol, and the tests of stops still have a full voter |
| `TestNoSubproblemIsAskedBeforeEveryPeerCanSolveOne`, `TestRequestsAreMarkedCostlyOnlyOnceEveryPeerReadsTheMark`, `TestAKeyedDeletionCountsNothingExpiredDuringAnUpgrade`, `TestAKeyHoldsUnderAnotherNameAfterARestoreDuringAnUpgrade`, `TestACopyIsSentInAFormatThatPeersReadAndTakenOnlyWhereItBelongs` | Each has a successor with the same assertions for the formats that are served |
| The tests of old cursors, keys, heirs and deletions with no filter | As strict. They now make the old data by hand, and `TestUpgradeByAFullStop` has the old programs write its key |
| `TestEarlierEpochsLeaveOutTheLastAndTheCountsOfDoubts`, `TestAMessageIsOverwrittenOnlyIfNoCheckCouldKeepItsStrings` | They went with their code. `TestTheMarkOfAForkIsNoEpoch` and `TestAFlightOutlastsTheMemoryOfItsCheck` hold the new rules |
| `TestFramesWhoseSyncMayHaveFailedAreFetchedAgain` | Its successor is as strict: it spares only a file that was written afresh |
| `TestADoubtInWhichNothingWasWrittenRefusesNoTime`, `TestNoTimeMisplacesAWriteFromWhileAClockWasSetBack`, `TestABackupThatFollowedAWrongClockDropsNoBanAndRevivesNoGrant` | As strict on wrong answers, and **weaker on availability on purpose**: a time before a clock went back now needs `--accept-times`, and must then be right |
| The expected failures for the assumed header, a log that is ahead and times before format 5 | They now pass. The last no longer sets a clock back, which does not matter, since such a time is always refused |
| The expected failure `TestARoutingKeyDoesNotGiveTheWholeIDsOfAnOlderCluster` | Its successor asserts the refusal. A key with `hash-key` access still learns whole IDs, which the known issues say |
| The audits' expected lines, and the rest | They add the schema's line, tighten a bound, or follow a signature |

**Short and long tests.** With `PEMBA_TESTS=all` the filter is left as it was given, so no list can lose a test. Every package's `TestMain` goes through it, and both CI scripts set the variable. In `archive` and `config`, 202 tests were listed and 202 ran.

**Adapted scripts.** Each is as strict as its original.

- The two of plans and the two of assumed checks only send the same relationships in both headers. The two of injected ids still send the original request, and four more.
- Those for late writes, lost keys, forgotten names and `confirm-revoked` only add to scripts that are unchanged, or keep their verdict.
- The independent judge now requires each schema in a filtered audit. In a run with an upgrade it allows either, even after the upgrade, so only other runs check that.
- The tester changed that judge in one line, which [another has checked](checking-keys-skeletons-and-merges.md#earlier-fixes-and-the-tools). It copied the disk of a node that had been killed before it made its folder, and so ended a run with no verdict. It now copies an empty folder.

## Every test of 179c1c54 that is gone

72 Test functions of that release are gone by name, and no Fuzz function. An independent tester (a model), who wrote none of the code, compared each with its successor, word by word. It broke no code to try them.

These 36 were deleted, or changed in substance.

| Test | Successor and verdict |
|---|---|
| `TestAHardwareClockThatKeepsJumpingRefusesNoCheckAndSoonDelaysNone` | `TestAHardwareClockThatKeepsJumpingRefusesNoCheck` had no bound on delay at all. The old bound rested on disbelieving such a clock, which could hide a real freeze. **Partly restored**: a check may take 1 s during the jumps, and 10 ms once they end. The delay is now a known issue |
| `TestNewerLeavesRoomForATokenThatItCannotRead` | `TestNewerKeepsATokenThatItCannotRead`. **Weaker on purpose**: the bound of 1,024 characters was met by dropping parts, which gave wrong answers. `TestATokenOfManyHistoriesIsReducedToOne` bounds a reduced token |
| `TestFramesWhoseSyncMayHaveFailedAreFetchedAgain` | `TestFramesWhoseSyncMayHaveFailedAreWrittenAgain`. As strict: it spares only a file that was written afresh |
| `TestADoubtInWhichNothingWasWrittenRefusesNoTime` | `TestADoubtInWhichNothingWasWrittenRefusesNoTimeInIt`. As strict on wrong answers. **Weaker on availability on purpose**: the moment before the doubt needs `--accept-times`, and must then be right |
| `TestAFollowerWaitsForAnUpgradeAndMissesNothing` | Its wait went with the gate. But no test then followed a cluster through a raise of its format. **Restored** as `TestAFollowerMissesNothingAcrossAnUpgrade`, from format 5 |
| `TestAKeyHoldsUnderAnotherNameAfterARestoreDuringAnUpgrade` | `TestAKeyHoldsUnderAnotherNameAfterARestoreIntoAClusterOfTheOldestFormat`. The refusal at format 4 went with its gate, and the rest is the same |
| `TestARestoreWithNamesWaitsForTheUpgrade` | Went with its gate, since no call is served below format 5 (`TestANodeServesNothingAtAnOldFormatButLetsAnotherLeave`). `TestANameIsCommittedOnceAcrossRestores` has its second half |
| `TestARestoreWaitsForTheUpgrade` | Went with its gate, since no call is served below format 5 (`TestANodeServesNothingAtAnOldFormatButLetsAnotherLeave`) |
| `TestAGroupGoesBackFromACopyOnlyOnceThatHasStopped` | `TestAGroupGoesBackFromACopyOnlyByAnotherPromotion`. Stricter: a stop is no longer enough |
| `TestARollbackIsNotTakenForAStrayBecauseANodeOnceLagged` | An expected failure of the table of heirs, which is gone. A client now keeps no list of other histories, so a lagging node has nothing to spoil. `TestARollbackToAnEarlierEpochIsFollowedOnceItIsPromoted` has the same rollback on a whole cluster, without the lagging node |
| `TestAClusterThatHasRunBesideTheOriginalIsFollowedOnceItsNodeHasRestarted` | `TestAClusterThatHasRunBesideTheOriginalIsFollowedOnlyOnceItIsPromoted`. Stricter: a restart is no longer enough |
| `TestAGroupDoesNotFollowAStrayRestoreOfItsOwnCluster` | `TestAGroupDoesNotFollowADrillOfItsOwnCluster`. As strict: the same steps and waits, for a restore and for a copy, with the new text of the refusal |
| `TestAStrayThatIsFirstMetInAnOutageIsNotFollowed` | An expected failure. `TestADrillThatIsFirstMetInAnOutageIsNotFollowed` has its steps, adds a copy, and must pass. Stricter |
| `TestAllOfABurstOfWatchesBeginBehindABalancer` | An expected failure. It is now the case "opened at once" of `TestWatchesDoNotFillTheConnectionThatWritesNeed`, and must pass. Stricter |
| `TestNoVoterCanStopIfAnOldOneMightThenLeadInVain` | Went with its code, since a process of de224f49 cannot connect (`TestAnOldProcessIsNotCalled`) |
| `TestOnlyAnUpgradedVoterKnowsWhetherOneOfTheFifthReleaseIsFull` | Went with its code, since a process of de224f49 cannot connect (`TestAnOldProcessIsNotCalled`) |
| `TestManifestsFitTheProgram` | `TestTheChartFitsTheProgram` has all its assertions and more. It needs Helm, which CI installs, and is skipped without it |
| `TestNoSubproblemIsAskedBeforeEveryPeerCanSolveOne` | Its gate is gone. `TestSubproblemsAreSolvedAtASnapshotOfTheFirstFormat` compares the answers at an old snapshot with the reference |
| `TestNoListIsWidenedBeforeEveryPeerCanServeOne` | Went with its gate, since no call is served below format 5 (`TestANodeServesNothingAtAnOldFormatButLetsAnotherLeave`). The test of widening keeps its bound of 8 requests |
| `TestOnlyTimeThatTheNodeMissedIsAFreeze` | Went with the detector of freezes. `TestNoProofOutlastsFiveSecondsOfFreezes` and the tests of `hardwareclock` have its frozen, steady, stuck and set-back clocks. **Weaker on purpose** for a clock that fails or hangs, which now costs a trip to the voters |
| `TestNoRecordBearsASpanThatAnEarlierReleaseCouldNotRead` | The condition is still in the sequencer, and is now untested. It protected only readers that can no longer connect |
| `TestTwoStrangersGoOnThoughOneKeepsNoSeats` | An expected failure, which was first renamed. It needs a peer of de224f49, so it showed a fault that nobody can meet, and was deleted |
| `TestASwapCanBeRepeatedUnderALeaderOfTheFifthRelease` | An expected failure. Went with its code, since a process of de224f49 cannot connect (`TestAnOldProcessIsNotCalled`) |
| `TestALoneVoterGivesItsMachinesTimeServiceAMinuteAfterABoot` | It required that a wrong clock be believed after a minute, which was the fault. Its three cases are now `TestALoneVoterJudgesNoExpiryAfterABootUntilItsClockIsSet`, `TestALoneVoterTakesWritesAtOnceThoughItsClockIsNotSet` and `TestAMachineThatNeverHadATimeServiceWaitsForNone`. Stricter, except that the last does not time the start |
| `TestACellGrowsPastWhatEarlierReleasesReadOnlyAfterAnUpgrade` | Went with its gate, since no call is served below format 5 (`TestANodeServesNothingAtAnOldFormatButLetsAnotherLeave`). Widths of 256 and 257 are still tested |
| `TestEarlierEpochsLeaveOutTheLastAndTheCountsOfDoubts` | Went with `Epochs.Earlier`. `TestTheMarkOfAForkIsNoEpoch` tests the two functions that replaced it |
| `TestAKeyedDeletionCountsNothingExpiredDuringAnUpgrade` | `TestAKeyedDeletionCountsNothingExpired`. The same assertions, without the loop over formats, which the code no longer reads |
| `TestTheLastProtocolIsSpokenOnlyWhereTheFourthReleaseCannotBe` | Went with its code, since a process of de224f49 cannot connect (`TestAnOldProcessIsNotCalled`) |
| `TestRequestsAreMarkedCostlyOnlyOnceEveryPeerReadsTheMark` | `TestACostlyRequestIsMarked`. The gate is gone, and both values of the mark must arrive |
| `TestALongChainOfPermissionsHasNoShapes` | `TestTheEndOfALongChainOfPermissionsHasNoShape`, in `plan`, with the same two chains. As strict, and it also requires the exact shape of a near permission. `TestShapesStaySmallWhenManyPermissionsNameOneLargeUnion` adds a bound on memory |
| `TestExtendedIDsWaitForTheUpgrade` | Went with its gate, since no call is served below format 5 (`TestANodeServesNothingAtAnOldFormatButLetsAnotherLeave`) |
| `TestARoutingKeyDoesNotGiveTheWholeIDsOfAnOlderCluster` | An expected failure. `TestAnOlderClusterGivesItsHashKeyOnlyToAKeyThatNamesIt` asserts the new refusal, but what stays open had no test. **Restored** as `TestTheHashKeyOfAnOlderClusterDoesNotGiveWholeIDs` |
| `TestAMessageIsOverwrittenOnlyIfNoCheckCouldKeepItsStrings` | Went with its rule: a message is now always reused, and whatever outlasts it takes a copy. By reading, a slow check, the report of one and the decision log all do. `TestAFlightOutlastsTheMemoryOfItsCheck` covers hedged requests, and builds with invariants overwrite each message at its release |
| `TestMeetingsThatMustFindALoneLinkEarnAHubThere` | `TestSearchesThatMustFindALoneLinkEarnAHubThere` no longer required a centre at the link. **Restored**, with `HasCentreAt` |
| `TestACopyIsSentInAFormatThatPeersReadAndTakenOnlyWhereItBelongs` | `TestACopyIsSentInTheNewestFormatAndTakenOnlyWhereItBelongs`. The old form of segments is no longer sent, and the rest is the same |
| `TestAPileGoesAfterItsCommitThoughNobodySaysSo` | `TestASpillGoesAfterItsCommitThoughNobodySaysSo`. The same assertion, on the simulated clock |

These 36 were renamed. Only names and the texts of refusals differ, and no number, wait or operator. All are as strict.

| Test | New name |
|---|---|
| `TestAGroupDoesNotFollowAStrayOfAnUnrelatedCluster` | `TestAGroupDoesNotFollowANodeOfAnUnrelatedCluster` |
| `TestAStrayOfAnEarlierVersionIsKnownForAnAncestor` | `TestAnAncestorOfAnEarlierVersionIsNotFollowed` |
| `TestHTTPDoesNotStayWithAStrayBehindABalancer` | `TestHTTPDoesNotStayWithAnotherClusterBehindABalancer` |
| `TestHTTPDoesNotStayWithAStrayThatLacksItsKey` | `TestHTTPDoesNotStayWithAnotherClusterThatLacksItsKey` |
| `TestACensusDoesNotFallInStepWithAnotherClients` | `TestADrillThatGetsEveryFirstConnectionIsNotFollowed` |
| `TestAColdStartBesideAStrayNeverLeadsToTheStray` | `TestAColdStartBesideADrillNeverLeadsToTheDrill` |
| `TestAGroupWithNoLinkFindsItsClusterBesideAStray` | `TestAGroupWithNoLinkFindsItsClusterBesideADrill` |
| `TestAStrayCopyIsStillKnownAfterItHasRestarted` | `TestACopyIsStillRefusedAfterItHasRestarted` |
| `TestAStrayIsRememberedHoweverItWasMet` | `TestADrillIsRefusedHoweverItWasMet` |
| `TestAStrayRestoreIsStillKnownAfterItHasRestarted` | `TestARestoreIsStillRefusedAfterItHasRestarted` |
| `TestAStrayThatHasRunBesideTheOriginalIsNotFollowedInAnOutage` | `TestADrillThatHasRunBesideTheOriginalIsNotFollowedInAnOutage` |
| `TestAStrayThatHasSharedAnEndpointIsNotFollowedInAnOutage` | `TestADrillThatHasSharedAnEndpointIsNotFollowedInAnOutage` |
| `TestLongSearchesGoThroughAnExcerptAndFollowItsChanges` | `TestLongSearchesGoThroughASubgraphAndFollowItsChanges` |
| `TestPileSeeds` | `TestSpillSeeds` |
| `TestAVoterThatHasJoinedAStrangerTrustsNoSeatOfItsUntilItIsTold` | `TestAVoterThatHasJoinedAStrangerTrustsNoLocksetOfItsUntilItIsTold` |
| `TestASeatOutlastsNeitherACopyNorABoot` | `TestALocksetOutlastsNeitherACopyNorABoot` |
| `TestAnExcerptGivesOnlyListsThatHaveNotChanged` | `TestASubgraphGivesOnlyListsThatHaveNotChanged` |
| `TestAnExcerptStaysWithinItsSize` | `TestASubgraphStaysWithinItsSize` |
| `TestAnExcerptThatIsMadeDuringASweepNamesNoOtherObject` | `TestASubgraphThatIsMadeDuringASweepNamesNoOtherObject` |
| `TestAPileIsFilledCommittedAndAbandonedOnlyWithItsKeysTypes` | `TestASpillIsFilledCommittedAndAbandonedOnlyWithItsKeysTypes` |
| `TestACancelledImportLeavesNoShare` | `TestACancelledImportLeavesNoPartition` |
| `TestASurveyCountsNoShareThatAPowerCutWouldLose` | `TestASurveyCountsNoPartitionThatAPowerCutWouldLose` |
| `TestTheRemovalOfAShareSparesOneThatHasTakenItsPlace` | `TestTheRemovalOfAPartitionSparesOneThatHasTakenItsPlace` |
| `TestAKeptShareOutlastsItsFirstExpiryAndACrash` | `TestAKeptPartitionOutlastsItsFirstExpiryAndACrash` |
| `TestStagingsOfOneShareLeaveOneDurableFile` | `TestStagingsOfOnePartitionLeaveOneDurableFile` |
| `TestAPileGoesWithItsLastPartOrAtItsExpiry` | `TestASpillGoesWithItsLastPartOrAtItsExpiry` |
| `TestAPileOutlastsACrashAndDamageLosesOnlyItsParts` | `TestASpillOutlastsACrashAndDamageLosesOnlyItsParts` |
| `TestAPileThatWasNotCompressedIsSorted` | `TestASpillThatWasNotCompressedIsSorted` |
| `TestASortThatIsShortOfRoomFreesItsPileAndGoesOnAfterACrash` | `TestASortThatIsShortOfRoomFreesItsSpillAndGoesOnAfterACrash` |
| `TestPiledLoadsMatchTheModel` | `TestSpilledLoadsMatchTheModel` |
| `TestAShareThatHasLostAFileKeepsItsOtherSlots` | `TestAPartitionThatHasLostAFileKeepsItsOtherSlots` |
| `TestAStrayFileAmongThePilesIsLeftAlone` | `TestAStrayFileAmongTheSpillsIsLeftAlone` |
| `TestASyncThatFailsOnceStopsTheStoreAndCostsNoShare` | `TestASyncThatFailsOnceStopsTheStoreAndCostsNoPartition` |
| `TestAnAbandonedShareGoesAtOnceUnlessACommitMayCountOnIt` | `TestAnAbandonedPartitionGoesAtOnceUnlessACommitMayCountOnIt` |
| `TestAShareThatArrivesAfterItsUnstagingIsNotKept` | `TestAPartitionThatArrivesAfterItsUnstagingIsNotKept` |
| `TestAnAbandonedShareIsUnseenAndExpires` | `TestAnAbandonedPartitionIsUnseenAndExpires` |

These had been called looser. The same tester read them.

| Test | Verdict |
|---|---|
| The seeded case of `TestANodeWhoseConfigListsRemovedVotersServesAfterAPowerCut` | It was looser: it had been given a seed that answers, and so missed a real wait. The form without one is **restored** as the expected failure `TestAJoinedNodeServesAfterAPowerCutWithoutItsSeed` |
| `HasHubAbove` | It was looser, and is **restored**, as above |
| The bound of `TestGrantsDoNotReadEveryDescendant` | The test is new since the release. It allows 2,000 steps for 20,000 descendants, so it shows that the cost does not grow with them. A resource with fewer than that may still have all read, which costs little. It stands |
| "Cuts committed entries", in the model of `life` | Stricter for a search that must find nothing, since a move that the model used to carry out now breaks a promise. A search that must find a loss may end there sooner, but to cut a committed entry is such a loss. It stands |
| `TestDamageToAnyFileOfAVoterCostsNoKeyAndNoWrite` | With the race detector it harms one table in 32. CI also runs it without, and it then harms every file, and looks up every key, which the release did not. It stands |
| The ceiling of 48 MiB a second in `TestWritesAreLimitedButNotStoppedWhileChecksQueue` | The release's ceiling was a sixteenth of the cores' rate, and still is. That rate rose by half, so **the product lets more writes through beside a flood of checks**. The test is stricter, since it demands exact values, and the floor is the same. No promise names the figure, and no test shows that checks are unharmed by it |
| `TestResumptionSeeds` | It is new, and `TestOutageSeeds` is unchanged. Its first form failed its 5 s by waiting for six records of an idle log, which no promise asks for. It now requires a saved write and a serving node within the same 5 s, which is the promise. It stands. By default it runs one seed |

## Tests and scripts that changed last

The same tester read these, and wrote none of them.

| Change | Verdict |
|---|---|
| The independent judge sends the new header, requires each schema in a filtered audit, and has new calls and faults | As strict, or stricter. Half of its writes of the schema are now conditional, so a run has fewer changes of schema unless the new calls are left out. It does not time a resumption with a watermark |
| The two scripts of injected ids, and the four of plans and assumed checks | As strict. The first two send their old requests and four more forms, and the others only add the new header |
| Four tests of real processes wait on the process itself, and not on its number | As strict. They also require that it was running before |
| The judge removes a region's only node with `leave --region` | As strict. Other shapes are unchanged, and in that one the old step was refused by design |
| `TestWatchedChecksAreHeldToTheirKeyAsThatIsNow` first makes a fully consistent check | As strict. The old form needed a call with no token to see the last write, which nothing promises |
| `proxy-keys-split-clusters` promotes its restore, `damaged-key-index-forgets-keys` harms the new manifest, `swapped-table` seeks its twin for longer, and `short-voter-strands-swap` warms up with a deletion | As strict. Each keeps its trigger and its verdict. The last two failed in their set-up, and the author reports that the last does so at 179c1c54 too, and still finds its bug at 0388a78 |
| `TestChaosOnSegments` runs alone under the race detector, and CI runs the clusters and then the upgrades alone | The same faults, seed, load and limits. **It covers less**: with the detector it no longer meets starved cores, on which it did not finish. Without the detector it still shares the machine |
| `TestALinkFillsAWireOfAnySpeedWithoutALongQueue` | Stricter: the same bounds, with two kinds of jitter added, and echoes that take room on the wire |
| `TestABusyLoopServesTheSameCallsInFewerTicks` | It follows a new threshold for longer ticks, with ranges as narrow as before, to within one tick |

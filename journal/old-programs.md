# Deleting what served only old programs

## The problem

At 179c1c54, 74 lines in 49 files compared a format with a level from 1 to 5. They guarded against programs that could no longer be members: a rolling upgrade
started only from de224f49. They stayed because [the floor was on programs, not on data](formats.md#a-floor-for-upgrades). After a full stop, old data kept its old format
until every member was back, so every feature had to work, or be refused, at every format. LookupResources had five orders, an import's rows could be read by name or by ID,
and status had two rules for voters of de224f49. The next round of work would have had to keep all of that right.

A rolling upgrade now starts only from 179c1c54 at format 5, and format 6 is open. The question was how older data gets to format 5.

## Who raises old data

| Option | Outcome |
|---|---|
| A command that rewrites each stopped data folder | Not built. The raise must be one revision for everybody, and folders that stopped at different revisions cannot agree on one without a leader |
| A node raises it once every member has answered, as before, and nodes refuse calls until then | This was the plan. One dead node would keep the whole cluster from answering until the operator had removed it. In a wide cell, removing it means copying its slots first, so copies would have had to work at each old format |
| **The first leader raises it with its first record, and waits for nobody** | Chosen. The wait protected members that might run an old program, but the handshake now refuses those. A member that is down returns as a new program, and reads the raise from the log like any other record |

So a dead node no longer matters to a full stop, and a dead voter matters as it does to any cold start: `pemba voter override` is needed, and works before there is a leader.
Format 6 still waits for every member, since 179c1c54 may be one.

The raise is the record that begins an epoch, with the placement's first byte changed. A full stop is a cold start and owes an epoch anyway, so there is no new kind of record.
The term and the schema in its new layout follow in the same entry, as they did when a node proposed the raise. An override can now doubt records in a log of format 1 or 2 as well, since the epoch begins at the loss and not some time later.

A leader of 179c1c54 can still hold a log below format 5, if its own upgrade never finished. An upgraded node then refuses every call and fails its health checks, and status says why.
It still follows the log, so `pemba leave` works through it.

| How to refuse de224f49 | Outcome |
|---|---|
| **Refuse `pemba.3` in the handshake** | Chosen. 179c1c54 was the first to name `pemba.4`, so the mesh no longer needs to know the cluster's format |
| Also refuse 179c1c54 below format 5, under a new name for the protocol | Not built. It reads all of format 5 whatever is in force. If de224f49 runs beside both, it stops at the raise and says so |

The cost is that this version's `pemba voter` and `pemba leave` cannot reach a process of de224f49, which they could before.

## What went

| Commit | What | Lines of code added and removed |
|---|---|---|
| 405a301d | Format 6. A log entry's version is derived from the level | +14, -28 |
| 994834c7, 669a850c | The raise and the nodes' refusal were added. Removed: the format in the mesh and the feed, the gates on demotion, on hastening and on a swap's bystanders, and status's rules for de224f49 | +90, -144 |
| f0c64f0a | Four orders of LookupResources, reading an import's edges by name, the old segments in copies, the narrower cell, and the gates on halos, subproblems and costly requests | +66, -244 |
| ab7272f1 | The refusals of changes, covers, assumed relationships, extended ids, the audit trail, continuous backups, large imports and restores, and the old forms of authors, keys and rounds when written | +53, -171 |
| | In all | +223, -587 |

That is 364 fewer lines, far less than we had expected. Most gates were one condition, and most of what mentions an old release reads its data.
The gain is in the states that no longer exist: 26 comparisons are left, in 16 files, and none decides how a call is answered.

## What stayed

| What | Why |
|---|---|
| Every decoder and migration | The data, tokens and backups of all six releases open |
| The log's rules for epochs, terms, keys and entries at each level, which are 19 of the 26 | A log has no level until its first placement, and replays its old entries at their own. They also let a simulated cluster that is held at an old level write a true log of that level, which the tests of old tokens need. Deleting them would have saved about 20 lines, and cost those tests |
| No skeleton while the head has the first layout, and no keys in a backup of a snapshot from below format 5 | Both are facts about old data, which a node holds before the raise and in its history |
| The filters that stand for the claims `Grows` and `NoDeletion` | They were made so that a leader of de224f49 would pass over them. But they are also how a leader of 179c1c54 knows those claims, so fields of their own would have meant two encodings until format 6 |
| The writer's code for segments that hold lists, about 25 lines | Only tests reach it. They damage each part of such a file, to test the reader |
| The guards between a command and a node of different versions | Commands are not members, so nothing refuses them in a handshake. Without the guards, a restore could lose idempotency keys in silence |

## What failed

We first removed the voter's two gates on its index of keys as well. `TestAKeyOutlastsTrimsRestartsAndRefills` then failed: its log has no placement, and it expects such a log to forget a key after some minutes. The gates were put back, and the test was not changed.

Subproblems had never run on the first layout of lists, since their gate hid every such snapshot. Without the gate they can, at an exact snapshot from before the raise.
`TestSubproblemsAreSolvedAtASnapshotOfTheFirstFormat` compares those answers with the reference, and they agree.

## Tests

`.ci/upgrade` runs the six releases' own programs. It now also writes under a quoted idempotency key before the stop, and upgrades each release's cluster with a voter and a node dead.
`TestAnOldLogIsRaisedAfterAFullStopThoughAVoterAndANodeAreDead` fails if the leader does not raise the log, and `TestANodeServesNothingAtAnOldFormatButLetsAnotherLeave` fails without the nodes' refusal.

| Test | What became of it |
|---|---|
| `TestExtendedIDsWaitForTheUpgrade`, `TestARestoreWaitsForTheUpgrade`, `TestARestoreWithNamesWaitsForTheUpgrade`, `TestAFollowerWaitsForAnUpgradeAndMissesNothing`, `TestACellGrowsPastWhatEarlierReleasesReadOnlyAfterAnUpgrade`, `TestNoListIsWidenedBeforeEveryPeerCanServeOne`, `TestNoRecordBearsASpanThatAnEarlierReleaseCouldNotRead` | Deleted. Each showed that something waits for format 4 or 5, and no call is served before that |
| The first assertion of the API's tests of bad changes, covers and assumed relationships, and of `TestWritesAreGatheredWheneverThatPays`. One case of `TestNobodyIsDemoted`, and the reading by names in the test of an import's edges | Deleted, for the same reason |
| `TestOnlyAnUpgradedVoterKnowsWhetherOneOfTheFifthReleaseIsFull`, `TestNoVoterCanStopIfAnOldOneMightThenLeadInVain`, `TestTheLastProtocolIsSpokenOnlyWhereTheFourthReleaseCannotBe`, and the expected failure `TestASwapCanBeRepeatedUnderALeaderOfTheFifthRelease` | Deleted. de224f49 cannot connect, which `TestUpgradeRefusesOlderProcesses` and the mesh's two tests of old processes show |
| `TestNoSubproblemIsAskedBeforeEveryPeerCanSolveOne`, `TestRequestsAreMarkedCostlyOnlyOnceEveryPeerReadsTheMark`, `TestACopyIsSentInAFormatThatPeersReadAndTakenOnlyWhereItBelongs` | Replaced by `TestSubproblemsAreSolvedAtASnapshotOfTheFirstFormat`, `TestACostlyRequestIsMarked` and `TestACopyIsSentInTheNewestFormatAndTakenOnlyWhereItBelongs` |
| `TestAKeyHoldsUnderAnotherNameAfterARestoreDuringAnUpgrade`, `TestNoOldNodeBeginsARestoreThatBringsKeys` | They expected a refusal at format 4. They now restore at format 5 or later, and expect the keys to be inherited. The first is `TestAKeyHoldsUnderAnotherNameAfterARestoreIntoAClusterOfTheOldestFormat` |
| The tests of old rounds of a deletion, of a restore that left no heir, of a deletion with no recorded filter, and of a quoted key | They got their old data from the gates. They now make it themselves, and assert what they did |
| The tests of when the format rises, of lookups against the reference, and of an expired row in a keyed deletion | They ran at each level, and now run at those that are served. The voter's tests that raised their log to format 3 or 4 raise it to 5 |

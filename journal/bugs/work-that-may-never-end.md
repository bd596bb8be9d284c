# Work that may never end

State: partly fixed. X39.

**Found by** earlier tests and a reading of the journal and documents.

| Case | Cause | Now |
|---|---|---|
| A deletion with an Idempotency-Key, whose scan takes over 40 s, failed at every try. The Go client gives every deletion a key | A node chose no new snapshot 40 s after a keyed request arrived, since the log might have forgotten the key | Fixed. A slow request asks the log about its key every 10 s, and goes on while the log lacks it. It costs a keyed write one timer |
| A Watch that resumes inside a large import begins it again | A token names a revision, and no place within one | Open. A fix was built, and could lose rows, as below |
| Any other large import, or any schema, makes a running `pemba import` validate again | The validators do not read other imports' rows | Fixed, as below |
| The log is not trimmed while most regions lack some slot, so a voter's disk can fill | Those records are then the only durable copy | Open. A fix was built, and lost acknowledged writes, as below |

**The Watch: an attempt.** The commit "watch: resume an import at the stage that a token names" sends an import in 64 ranges of slots, which every node divides alike. Each message's token names the first range that is not yet whole, and other calls ignore that.
It does what was wanted: a watcher that was cut after every message got 20,000 rows in seven watches, with 1,139 repeats.

But the released manual says that resuming from an earlier message gives the whole commit again. So a watcher may gather a commit, and drop the part that it has when it reconnects. Such a watcher got 7,867 of the 20,000 rows, and no error. Its request is the same as that of one that kept them.
That trades a delay for silently missing bans, so the next commit reverts it. `TestAWatchThatResumesLateInAnImportLacksNoneOfIt` holds that promise. Only a new field in the request could serve both watchers, and SpiceDB's clients would not send it.
A watcher that gathers a commit, and drops the part that it has when it reconnects, would then silently lack rows, and bans among them. Its request is the same as that of one that kept them. So it needs a new option, and such tokens must then work in every call that takes one.

A Watch that is behind also takes a pass over the watched types for each merged import, however small, so it may never catch up. A backup [shares one pass](follower-rescans-for-each-import.md), but many watchers could not each hold 16 MiB for that. `TestASmallImportIsListedWithoutAPassOverItsBase` is expected to fail.

**Those passes: an attempt.** The commit "watch: share one pass among the small imports of a stretch" gathers up to 1 MiB for the imports in one read of the log. In a simulation where a pass took 0.5 s, a watcher was 30 imports behind:

| Writes between two imports | Before | With the attempt |
|---|---|---|
| None | 15 s | 0.5 s |
| 100 kB | 15 s | 3 s |
| 1 MB | 15 s | 15 s |

Its answers were right, but a busy cluster gains nothing. And the shared pass reads every type, so a watcher of one small type that was two imports behind would get no revocation for as long as a whole export takes. The next commit reverts it. A whole fix needs rows that can be found by their revision, which is a new format for the store.

**The kept log: an attempt.** The commit "controller: trim the log behind the whole regions while they are too few" lets writes go on. But `TestRegionsWithOnlyAVoterCountTowardsTheMinorityThatMayBeLost` then fails: once two regions of five have lost their disks, the slots never come back. The next commit reverts it.
No trimming can be safe, since only the voters have those rows in a majority of the regions. To keep only each row's last change would put off the refusal, and not end it. `TestWritesOutlastTheVotersDisksThoughTooFewRegionsHaveEverySlot` is expected to fail.

On real processes with three voters' disks of 128 MiB, status failed with 106 MiB free where two regions had no nodes, and at once where their nodes were killed. Additions stopped at 13 MiB, and deletions of rows that never existed at 5 or 6.
All of 200 revocations then passed in both runs, half of them under keys, and half after a restart of every process. `TestARevocationGoesOnThoughAKeptLogHasFilledTheVotersDisks` holds that.

**Imports that were outrun.** An import of 2 million rows took 15 s alone, and lost every attempt beside two short imports, or 17 changes of schema, a second. It now takes under 19 s beside either.

- A validator remembers the forms of its rows, and checks those against each new schema. It reads each other import's rows of the same relations, and checks them as it does writes.
  It begins again only if the schema forbids a form or has changed a caveat's parameter, or if the import is the same load or has used one of its parts.
- The log still rejects a load after any import or change of schema in its last moments. So from format 3 an import's later proposals, a stream's too, carry a ticket, whose reservation holds back imports and schemas.
  It holds back no writes, since it may last 10 s.
- The proposal that reserves the relations no longer conflicts with a schema. With the first two changes alone, that kept a distant load from ever showing its ticket.

It costs each validator one reading of a rival's rows of those relations. A rival's commit, or a change of schema, may wait up to 10 s for an import that it has spoilt twice.

**Tests.** `TestAKeyedDeletionOutlastsASlowScan` fails without the fix. `TestAWatchResumesInsideAnImport` is expected to fail.
`TestSteadySchemasAndImportsDoNotStarveACommit` fails without the fix, and without the ticket alone, as `TestSteadySchemasDoNotStarveAStream` does. `TestImportsThatShareARowNeverBothSucceed`, `TestAnImportAndASchemaThatForbidsARowNeverBothSucceed` and
`TestALoadThatIsCommittedDuringItsValidationIsNotCommittedAgain` each fail if the validators skip that check.

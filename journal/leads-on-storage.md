# Leads on the store and on loads

## The problem

Testers of the fifth release left leads that they had read in the code and had no time to show. Nearly all could have lost data or answered wrongly. This is what became of them.

## Verdicts

| Lead | Verdict | Test |
|---|---|---|
| `Drop` and `installBase` may remove a share's file before that is durable | [True, and fixed](bugs/kill-after-import-drops-share.md) | `TestNoFileGoesWhileACrashWouldLeaveItNamed` |
| A stray file in `piles/` may stop a node from starting | True, and fixed with that | `TestAStrayFileAmongThePilesIsLeftAlone` |
| `lastLoad` may ignore a hole in the timeline | [True, and fixed](bugs/refilled-node-forgets-names.md). The mark of a hole is read through the same iterator as the names | `TestLoadsAreUnknownFromAResetUntilAWholeTimelineHasCome` |
| An import may commit during `leave --region` | [True, and fixed](bugs/leave-region-loses-import.md). The log rejects the removal | `TestTheLogRejectsARemovalThatAnImportOrATrimHasOvertaken` |
| `--part` skips the check of a load's name | True, and fixed. The first machine makes it, with the sum of all the rows | `TestMachinesCannotGiveANameToARunThatHadNone` |
| Imports at once may together pass an object's limit | [True, and fixed](bugs/object-past-its-limit.md). It took only twelve | `TestSmallImportsHeedOneThatHasFilledTheirObject` |
| Parts may be committed after their key is revoked | True only for a secret that is withdrawn during the commit, while the first machine has another of the same key. An offer counts only while its secret is valid, and the committer's own is checked again just before its proposal. The first machine then names the parts itself, as its valid secret may | `TestAnOfferGoesWithTheSecretThatMadeIt`, and none for that window |
| The inheriting of keys asks about neither the key nor the room again | [True, and fixed](bugs/abandoned-restore-swallows-retry.md) | `TestAnAbandonedRestoreIsNotReplacedThoughItsTrailIsGone` |
| The follower can skip its check for a snapshot with no time | True, if the cluster had no schema at its start. Every base is now checked | `TestAnOldNodeGivesNoBaseThoughItHadNoSchemaAtFirst` |
| Large imports over HTTP may get a reset, and no status | [True of any that is refused early, and fixed](bugs/refused-http-import-is-reset.md) | `TestARefusedImportGetsItsStatusWhetherOrNotItsClientSendsItAll` |
| A listing of a folder that fails may be taken for an empty one | False, by a reading of each listing in the log and the store. The crash that suggested it is Pebble's: its open fails as it should, and closes a cache that a compaction has begun to use. The process ended with a panic in place of a message | [Since fixed](bugs/failed-listing-panics.md) |
| `--resume` may be refused if `--until` is exactly the time of a growing backup's last change | True by a reading, and left. The moment then also takes the tokens up to the next change, so it passes for another. That change's token as `--until` names the first moment again | None |

## The two tests that cover the kind

`TestRowsTokensKeysAndTrailOutliveKillsPruningDamageAndRestores` holds three generations of backups and restores to a model.
`TestNoFileGoesWhileACrashWouldLeaveItNamed` and `TestASyncThatFailsOnceStopsTheStoreAndCostsNoShare` take the store through every step that removes a file, with a fault at each write or sync.

## The testers' scripts

The 30 scripts on imports, backups and undo were run twice, in 37 forms, three at a time on three cores. All passed at cf319642, and 36 at ae77b52f.
The other was `kill-after-import-drops-share` with three regions, whose import passed the script's limit of 120 s.

That import was then timed eight times with a longer limit, and always succeeded: six took 17 to 51 s, and two took 139 and 148 s. In the slowest, both distant regions relayed its rows over the link that the script had slowed to 400 kB/s, beside the copy of slots.
So we take the failure for that slowness, and not for a hang. A relay is not chosen by its links, and we left that as it is.

A later run of that form, unchanged, passed all 16 rounds. Its first import, which began beside the copy, took 113 s, and the next ten took 7 to 27 s. `refused-part-keeps-its-space` also passes with its wait of 660 s.

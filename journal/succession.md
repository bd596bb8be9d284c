# Succession is declared

**The problem.** A client that has lost its connections cannot tell its own cluster after a power cut from a restore, a staging copy or disks that were put back. Version 6 guessed, with a census of 16 connections, a memory of the histories that had shared an endpoint, and the time for which a node had served.
On real processes, a proxy still moved to a restore or a copy within two seconds of the original's death, allowed a user whose revocation it had acknowledged, and took writes. The guesses also caused [five](bugs/census-storm.md) [faults](bugs/censuses-in-step.md) [of](bugs/stray-met-over-http-forgotten.md) [their](bugs/restarted-copy-is-followed.md) [own](bugs/rollback-taken-for-stray.md).

**The rule.** A client moves to another history if that continues its own, or if the operator has promoted it. To continue, it must be the same log with no fork since the client's epoch, and must hold the newest token that the client has seen. `internal/model/succession` has the rule, with no I/O.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who compares the token? | The node, since it has the terms. The client moves only if its newest token is still the one that it asked about | A prototype sent the ends of epochs for the client to compare. That passes a copy which commits another record under the same revision, and the list grows with each cold start |
| Where do tokens come from? | The greeting, the stream's answers, the token field that each method's descriptor names, and two trailers. Over HTTP the gateway repeats the reply's token in a header | The node's head at the start of a call misses the call's own write. A search of the bytes for a token lets an object's id pose as one, which would lock the client out after the next restart |
| How does a client know of a move, when the copy has every write? | The leader marks the epoch as a fork. The mark is the entry for doubted records with a count of zero, which format 3 already reads | A new record, which needs format 6, so a cluster that is moved during an upgrade would pass for a restart |
| What does a promotion replace? | IDs, which change at each fork and promotion. For a restore, it replaces the ID that the original had when the backup was taken, which the node checks with the token at which that ID began | "Every history that lacks this promotion" has no order: after two rollbacks, each promotion replaces the other. "Every ID of the original" was built first, and lets an abandoned restore win again after a return to the original |
| Does a client wait for the old cluster to stop? | Not after a promotion, since it would knowingly write to a cluster that has been replaced. It does after a cold start, where an answer from the old epoch proves that the new one is a copy | |
| Does a copied folder of `pemba serve` count as a fork? | At first not, and [now it does](bugs/client-follows-copied-folder.md) | We feared that a file's time of birth may change with no copy, and a plain restart must never need a command |

A proxy now keeps its last key however idle it is. Otherwise its newest token would age without limit, and any copy taken since would pass.

## What is left

A snapshot that was taken after the client's newest token, and that starts at the same addresses while the original is down, has the very bytes that the original would have after a power cut at that moment. Any rule that refuses it needs a command after every power cut. The client has then seen nothing that the copy lacks, but other clients may have.

A new client does not follow the cold start of a cluster of version 6, which cannot judge a token. The changelog says to upgrade the nodes first.

## Tests

`TestClientsFollowOnlyWhatContinuesOrIsPromoted` runs 240 seeds of seven steps on simulated clusters: cold starts, old copies, restores, moves and promotions. After each step a proxy or a Go client makes one call, on the stream, by gRPC or over HTTP. A model that knows only the order of events says whether it must be answered or refused.
Of its first 100 seeds, 9 fail if unary replies are not noted, 13 without HTTP, 9 without trailers, 5 without the check stream, 6 without other streams, and 47 if no epoch is marked as a fork.
The tests of the census and its helpers now assert the new refusal, and those that expected a move promote first. The script that showed the bug passes with a restore and with a copy.
Three older scripts expected a client to follow a restore. Copies of them run `pemba promote` after the restore, and the two that let a client stay behind now require it to move. All three pass.

**Lines.** Outside tests, the change removes 487 lines and adds 960. The guesses are gone, but the rule, the command, the pin and the noting of tokens take more room than they did.

## The changes of tests, checked by an independent tester (a model)

The tester wrote none of these changes. It compared the names of tests in `client`, `internal/client`, `internal/proxy`, `internal/log` and `internal/model/token` with 179c1c54's, and read the changes to the rest.

| Tests | Verdict |
|---|---|
| Sixteen of the router's, about strays and the census | Renamed, with the same steps. Where they expected a refusal, they now expect the new one. One was an expected failure, and two that let a client move with no command now forbid it. As strict or stricter |
| `TestARollbackIsNotTakenForAStrayBecauseANodeOnceLagged`, `TestEarlierEpochsLeaveOutTheLastAndTheCountsOfDoubts` | Went with their code. `TestARollbackToAnEarlierEpochIsFollowedOnceItIsPromoted` and `TestTheMarkOfAForkIsNoEpoch` cover what remains |
| Those that now promote before they expect a move | As strict, under the new rule |
| Two of `Newer` that held a token to 1,024 characters | That bound went on purpose, and the changelog says so. `TestATokenOfManyHistoriesIsReducedToOne` holds a session's token shorter. Two expected failures now pass |
| `TestOnlyTimeThatTheNodeMissedIsAFreeze` | Went with its code. The tests of package `hardwareclock` cover a clock that is stuck, set back, slow or failing |
| `TestAHardwareClockThatKeepsJumpingRefusesNoCheckAndSoonDelaysNone` | Lost its bound on delay, with the allowance of jumps that it tested. [That cost is stated](bugs/stopped-node-clock.md). Another test's freeze grew from 4 s to the promised 5 s, and it no longer waits for a reading |
| `TestALoneVoterGivesItsMachinesTimeServiceAMinuteAfterABoot` | Its replacements are stricter, but one required [a wrong mark](bugs/boot-refuses-all-earlier-times.md) |
| `TestASwapCanBeRepeatedUnderALeaderOfTheFifthRelease`, `TestNoRecordBearsASpanThatAnEarlierReleaseCouldNotRead`, and two cases "at an old format" | Went with the releases that can no longer connect |
| Three about seats | Renamed only |

The three adapted scripts are as strict as their originals, and two are stricter. Each adds only `pemba promote` after its restore, and keeps its trigger. The tester ran all three, and they passed.

The same tester ran real processes. A proxy followed no old copy after 13 kinds of call that gave it a token. Proxies of both versions resumed after a rolling upgrade, a full stop, and a power cut amid an upgrade.
Four runs of three voters, 30 minutes in all, had swaps, rival swaps, removals, wrong clocks, kills, pauses and power cuts under load. They recorded 67,000 writes and 372,000 answers, and a checker found none lost or wrong.
It found [a pin that accepted a replaced restore](bugs/pin-accepts-replaced-restore.md), and [a power cut that was taken for a move](bugs/power-cut-taken-for-move.md).

## Details that the manual leaves out

- A client goes on with its own cluster after a restart once no node from before the restart answers. It refuses a cluster after `pemba restore`, `pemba voter move` or `--accept-loss`, and copied folders after `pemba voter rollback` or an override, even if they have every write.
- A promotion needs `--replaces` for the original of a promoted restore, for `pemba serve` on an emptied folder, for a second restore of one backup, and for a backup or a copy from before the original's own last promotion.
- If a pin does not end in `-00000000`, a restore counts only if its promotion named the pin with `--replaces`, since its backup may be older than that ID.

- A move, a rollback or an accepted loss also ends any promotion before it, so a staging copy does not inherit one.

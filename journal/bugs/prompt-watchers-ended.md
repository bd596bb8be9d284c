# A large change ended watchers that read promptly

State: fixed. It is what [two](many-watchers-starve-each-other.md) earlier [fixes](tens-of-watchers-collapse.md) had left. Its fix caused three more: [between keys](stalled-key-holds-up-other-keys-watches.md), [in imports](import-turn-starves-watchers.md) and [beside many connections](watchers-wedged-by-own-connections.md).

**Found by** an independent tester (a model), working on the clients.

**How it showed.** One deletion of 100,000 rows ended some of 30 prompt watchers as overloaded, and most of 100. On the smallest node four were enough if each spent 200 µs on an update.

**Cause.** A large batch wakes every watcher at once, only a few fit in memory, and a wait for memory ended after 2 s. It could not simply be longer, for three reasons.

- A watcher waited with its batch, which was charged to nobody. One that had left the node's window read a copy of its own from a voter. That was [a bug by itself](watchers-pass-memory-limit.md).
- Watchers that had begun could fill the account and all need more. If none held 2 MiB, none could overdraw, and only the 2 s broke the deadlock.
- A watcher that overdrew and then shrank to 2 MiB was counted in its account even if that was full. Enough of those in a row took the part of the budget that is kept for checks.

**Fix.** A watcher that finds no room drops its batch, waits for a turn, and reads the batch again. It waits for as long as its key's line moves, and is ended if that stands still for a minute, which is twice what a client that reads nothing may hold it up.
Watchers that have begun a batch go first. One of them may overdraw however little it needs, and keeps the overdraft until it fits its account or is back where it began. Keys have the overdraft in turn.
A watcher also takes a turn before the rows of a large import. While it waits for a turn at a batch, it is still ended after 10 s if its node is cut off from the log.

These are single runs of `pemba serve --memory 256MiB` with `GOMEMLIMIT=512MiB`, on three cores that it shared with the clients.

| Case | Ended before | Ended now |
|---|---|---|
| 100 watchers, a deletion of 100,000 rows | 83, and all were through in 29 s | None, 15 s |
| 300 watchers, the same | 282 within 25 s | None, 43 s |
| 100 watchers, an import of 100,000 rows | 68 | None, with 10 more over HTTP |
| 100 watchers, a write of 14 MB | 70, and 249 of 885 checks failed | None, and no check failed |
| 1,500 watchers, ten writes of 1,000 rows | Not run | None, and no check failed |

**Cost.** A watcher on an overloaded node now gets its changes late, where it was told to try another. Behind many clients of its own key that have stopped reading, it waits 30 s for every few of them.
A watcher that has waited reads its batch again.

**Tests.** `TestWatchersWaitTheirTurnAtALargeDeletion`, `TestWatchersThatWaitReadNothingFromAVoterAndSkipNothing` and `TestAWatcherThatWaitsLearnsThatItsNodeIsCutOff` fail without the fix.
Each of these fails when its own rule is taken out: `TestWatchersWaitWhileTheirQueueMoves`, `TestAWatcherThatHasBegunALargeCommitFinishesIt`, `TestWatchersThatFillTheirAccountAndAllNeedALittleMoreFinish`,
`TestWatchersThatOverdrawInTurnLeaveChecksTheirRoom` and `TestKeysTakeTurnsAtTheOverdraft`. The turn before an import has no test of its own. The tester's script passes.

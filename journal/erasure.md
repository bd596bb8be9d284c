# Erasing an object

**The problem.** In a trial with a history of one minute, deleted ids were on all nine disks after 19 minutes. Nothing was wrong by the design: every part freed space only when there was enough of it to be worth the work, and an idle cluster never has.

| Where a deleted id stayed | Why |
|---|---|
| A node's delta | A shard was merged only at 4,096 rows, and the last file was never closed |
| A base that several shards share | It was rewritten only once it had lost half of its slots |
| A base, for a row that had expired | A deletion does not see such a row, so it writes no tombstone |
| A voter's log | Idempotency keys in memory are rebuilt from the log, so one keyed write kept the log for 25 hours |
| A voter's Pebble | A cut is only a range deletion, and a journal that is reused keeps its old bytes beyond the new end |

**Options.** None of the first two was built.

1. The command asks each process to clear itself. It would have to run for the whole history, a day by default, or nothing would happen.
2. The placement holds the revision of the last erasure, and the controller drives the work. That needs a new format, and two placements for each erasure.
3. **Every process clears whatever has left the history, and reports how far it has come.** That needs no format and no state, and covers ordinary deletions too. The command is then a change and a question to the status.

The cost of the third is that a node rewrites each shard that has had any write about once in each period of the history. A busy node does that far more often anyway, and these merges take at most a twenty-fifth of one core's time. A voter flushes about six times, and rewrites a table or two, four times in each period. Neither cost has been measured at the peak.

**The report is made from the files, and not from a timer.** A node takes the least of its oldest snapshot, the oldest row of its delta, the oldest version in its history, and the revision of each base that has lost slots or has expired rows. A voter looks until the files that could hold a cut entry are gone. `Excise` would not do for that, since it leaves a virtual table over the old file.

**Bans.** An object affects others only as the subject of a relationship that names a set of its members, or that an arrow follows. The command sends a precondition that no such relationship is in a relation that the schema can subtract. That refuses some harmless erasures, such as of a nested team that no ban reaches. A search of the data would be exact, but would have to hold until the commit.
The schema is read just before the commit. A schema that is written between the two has the effect that it would have had just after the erasure.

**A wrong guess.** The first test searched the files for an id of 16 letters and digits, and found it in no merged segment even before the erasure: it happened to be valid base64, which segments pack. The test now uses an id that is stored as it is. A search of real disks has the same blind spot.

**Tests.** `TestAnErasedIDHasLeftEveryDiskOnceThatIsConfirmed` fails without the rule for the delta, for shared bases, for keys or for journals. `TestAnExpiredRowIsNotPurgedUntilAMergeHasLeftItOut` fails without that for expiry. With a history of 8 minutes, the confirmation came after 10 minutes, or after 19 if an expired row was merged meanwhile.

**An independent tester (a model)** searched every file of seven clusters at the moment of the confirmation, one of them after ten minutes of kills, and tried 420 random schemas for lifted bans. It found one gap: the id was still in the staged parts of an import that had failed before the erasure. A node now reports no revision past the last at which nothing was staged. It also found that a misspelt id was "removed" without a word, so the command now says when an object has no relationships.

**Later.** An entry that a deposed leader never committed could outlast the confirmation. That [has been fixed](bugs/erased-id-stays-on-a-voter.md).

## Accounting for every file

Testers twice found a file that the report had never considered: a merged layer of imports, and Pebble's own files after a migration. So the store now lists its folders, and a file that it does not name may have any row.

Holding the report back while any such file exists would starve a busy node, which is always writing a segment. So a claim waits only for the files that were there when it was made. Any later file is made from those that the claim covers, or from new writes. That also replaced a counter of unfinished removals. The folders are listed only when the report could rise, which is a few times in each `history`.

Only `store/` is judged so at run time. Operators keep logs and config files beside it, and Pemba cannot vouch for those. For the rest of a node's folder, and for a voter's, a test lists each kind of file with the reason why it keeps no erased id, and fails on any other that it meets.

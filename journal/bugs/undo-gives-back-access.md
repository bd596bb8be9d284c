# Undo gave back what was later taken away on purpose

State: fixed. X4.

**Found by** earlier tests and a reading of the journal and documents. The last case below was found while writing the rule down.

**How it showed.** `pemba undo --apply` said "skipped 0", and a user who had been revoked on purpose was allowed again.

| After the selected change | Cause |
|---|---|
| The same offboarding was made again, on purpose | "The same filter from the same key" was meant for the rounds of a partial deletion, and covered this too |
| With `--object`, a deletion by subject | It was selected, so it superseded nothing, and had no row on that object, so it was not shown. `audit --subject` omitted it too |
| A deletion that found nothing raced the undo | The leader compared only the rows that a record names |
| An `--overwrite` import named the ban again | An import showed only as a change of state, and this changed none |
| The document was moved again | Rows were judged one by one, but a parent is one value in two rows |
| A revocation came between the preview and `--since … --apply` | The period was read again |
| A viewer was made an editor, and then lost that role | The editor's row was already as the undo wanted it, so the later removal was passed over |

**The fix** is one rule, stated on `audit.Undo` and in docs/audit.md: all that has happened since, outside the selection, is a decision, and contests the rows that it may have been about.
The undo reads later imports' rows. The leader remembers deletions' filters, and an undo's write depends on all its rows, and on the lists that arrows follow. A period that can still change is applied only through the tokens that the preview prints.
The handling of rounds, imports and arrows comes from the [unshipped work](../audit.md#five-ways-in-which-an-undo-gave-access-back).

**Tried and dropped.** Exempting no round of a partial deletion is simplest, but an application's key makes all its writes, so those rounds could then never be undone.
Refusing every `--apply` with a time is simpler too, but breaks commands from the released manual that can have only one meaning, so a period with one write is still applied.

**Found again**, by an independent tester (a model): a partial deletion was abandoned, and the user was then offboarded by an *unlimited* one. An undo of both with `--object` took the second for the first's next round, since the log had neither's limit.
From format 5 a deletion that may be partial records its limit, and rounds must agree in it. `TestADeletionWithAnotherLimitIsNoRoundOfAnAbandonedOne` fails without that.
Inferring the limit from how many rows each round removed would need no format, but cannot tell the two apart when few rows are left.

**What remains.** Deletions from before format 5 have no limit to compare. A partial deletion that is abandoned, and made again on purpose within five minutes with the same key, filter, limit and metadata, cannot be told from its own next round.
While a leader still runs 0d57b4c, it does not see the race with a deletion that finds nothing.

**Cost.** More undos need `--allow-skips` or tokens. The leader keeps 160 bytes for each deletion of the last minute.

**Tests.** `TestUndoFollowsItsRule` holds 150 random histories of writes, deletions and imports to a plain model of the rule, and repeats each undo. `undo_test.go` in `internal/lab/e2e/simulated` has each case above, and the races. All failed on the old code.

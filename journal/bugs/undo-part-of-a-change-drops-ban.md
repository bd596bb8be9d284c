# An undo of a part of a change put a grant back without its ban

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools. The last two cases below were found while fixing it.

**How it showed.** Ana had a grant and a ban, and a deletion removed both. An undo said "skipped 0", and she then had access that she had neither before the deletion nor after it.

| The selection had | Cause |
|---|---|
| An early round of a partial deletion | Later rounds were exempt from contesting a row, even outside the selection |
| One relation, by `--object doc#editor` | So was the removal of another role by the same change |
| A late round | Nothing looked at the log before the selection |
| One user or one document, and the ban was a group's, a wildcard's or a folder's | Rows were related only if they had the same object and subject |
| A whole write, and another had then lifted such a ban on the same object | The same |

**The fix** takes out both exemptions, and lets the schema say what a ban is: any row that the right side of an exclusion can read, or that `.all()` follows.
A part of a change is refused, without `--in-parts`, if one check can read both an update of the undo and one that stays, and each may give access. Otherwise every check allows no more than it would with all of the change or with none.
An earlier round outside the selection always refuses. A later lifting of a ban on the same object contests the rows that it may have covered.

**Tried and dropped.** Refusing every part of a change is simpler, but then no single document or user could be brought back.
Counting a later lifting of a ban on any object was not built: where a group can be banned, anyone who leaves any group would stop nearly every undo. Such a write is a decision of its own, and stands.

**Cost.** A deletion's rounds can no longer be undone one by one. The undo of a deletion reads its period again, and five minutes more. With `--object` or `--subject` an undo holds up to 450 bytes more for each row, and may read all of a selected import.

**Tests.** `TestAnUndoOfAPartOfAChangeGivesNoNewAccess` knows nothing of the rule, and asks who has access after 600 random partial undos. It, `TestTheRoundsOfAPartialDeletionAreUndoneTogether`,
`TestAnUndoBringsBackNoGrantWhoseBanWasLiftedSince`, a new race in `TestAnUndoThatCommitsAfterARivalHasSeenIt` and the model in `TestUndoFollowsItsRule` all failed on the old code.
`TestOneDocumentOrOneUserComesBackFromADeletion` keeps the everyday uses working. The script passes.

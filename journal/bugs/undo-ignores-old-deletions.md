# Undo did not see an offboarding from before an upgrade

State: fixed. X68.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A bad deletion and an offboarding were made on 4706286. After the upgrade, undoing the first gave the offboarded user access.

**Cause.** Before cluster format 2, a record has neither an author nor its deletion's filter. The undo took the offboarding for a write that named nothing.

**Fix.** A record with no author that sets nothing may have been a deletion with any filter, so it contests every row.

**Cost.** A change from before that upgrade cannot be undone if any deletion followed it before the upgrade. `pemba backup --as-of` still has the rows.

**Test.** `TestAnUndoSeesAnOffboardingWhoseFilterWasNotRecorded` fails without the fix. The script passes.

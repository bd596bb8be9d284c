# After a restore into a half-upgraded cluster, a renamed client's retry undoes a revocation

State: open. No fix has been tried.

**Found by** an independent tester (a model), working on the fix of [keys-forgotten-early](keys-forgotten-early.md).

**How it showed.** The restore gave no warning, and the retry of a grant was applied again.

**Cause.** The names of a backup's clients need format 5, and `BeginRestore` drops them below that.

**A possible fix.** Refuse such a restore until the upgrade has ended, if the names differ.

**Test.** `TestAKeyHoldsUnderAnotherNameAfterARestoreDuringAnUpgrade` is expected to fail.

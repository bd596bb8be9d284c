# An undo whose period began before a restore deleted the restored rows

State: fixed. Found in the work on the fourth version.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** On a restored cluster, `pemba undo --since 2h --object doc#banned --apply` removed every ban of the backup.

**Cause.** The restore's commit was taken for an ordinary import, before which its rows did not exist.

**Fix.** An undo that selects that commit is refused, and `pemba audit` says that the trail begins at the restore.

**Cost.** None.

**Test.** `TestTheTrailBeginsAtARestore` fails without the fix.

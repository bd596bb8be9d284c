# The promotion of an empty cluster counted for a later restore

State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A restore failed before it began, and `pemba promote` was run anyway. The restore was then run again. A new proxy used it at once, and allowed a revoked user.

**Cause.** A restored cluster awaited a promotion only if it had never had one.

**Fix.** A promotion records a digest of the cluster's lineage, and replaces nothing once that has changed. To refuse to promote an empty cluster would not do, since that is how clients are moved to an emptied `pemba serve`. A promotion that version 7 made has no digest, and counts as before.

**Test.** `TestAPromotionOfAnEmptyClusterDoesNotCountForALaterRestore`. The tester's script passes.

## A client that had met the empty cluster

Such a client learned of the restore only at its next check or ping, so for up to 10 s its other calls were answered from it. That was a known issue.
A client that was told that no promotion is awaited now repeats that on each call. The node compares it at admission, and before each reply or change. `TestNoCallOfAGroupThatMetAnEmptyClusterIsAnsweredFromARestore` shows it.

**Cost.** One more header on each standard call of the Go client and the proxy. Clients of version 7 do not send it.

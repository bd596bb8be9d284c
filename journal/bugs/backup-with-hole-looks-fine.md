# A continuous backup with a hole reported that it was a second behind

State: fixed.

Found by an independent tester (a model), working on the operator's tools and connectors.

**How it showed.** An earlier file of changes was removed, or the base's rows were cut to nothing. The command took no new base, status was clean, and nothing later could be restored.

**Cause.** The command asked only whether the newest base's files existed.

**Fix.** It keeps the names and sizes of all the files that a restore of the present needs. If one goes or shrinks, or no file leads on from the base, it takes a new base, and ends if it cannot. A second tester showed that this missed what was lost while the command was stopped (`restarted-backup-misses-damage`), so each run first reads the newest base and the finished files after it. Bytes that change during a run are still missed.

**Cost.** One more request for each file of the base, every ten seconds, and one read of the base beside each run's following.

**Test.** `TestAFollowerMendsTheLossOfAnyFileThatARestoreNeeds` fails without it. The tester's script passes with a base that is cut. With a lost file of changes, the restore still refuses until the earlier files are moved away, as it does for any damage before its base. The script does not follow that advice, so it was adapted to, and then passes.

# Status found nothing wrong long after a backup had died

State: fixed. CB6.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** Three minutes after the follower was killed, `pemba status` exited with 0, while the shipped alert was critical.

**Cause.** The backup's age was printed, and never judged.

**Fix.** An age of three minutes is a problem.

**Cost.** Status also fails while a backup saves a long import, and after one has been ended on purpose, until the nodes that it called restart.

**Not covered.** Only those nodes know of the backup, and only in memory. Once they have restarted, status says nothing of it. The alert does fire when the metric has gone.

**Test.** `TestABackupThatHasStoppedIsAProblem`.

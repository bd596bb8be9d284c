# Status found nothing wrong long after a backup had died

State: fixed. CB6.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** Three minutes after the follower was killed, `pemba status` exited with 0, while the shipped alert was critical.

**Cause.** The backup's age was printed, and never judged.

**Fix.** An age of three minutes is a problem.

**After a restart.** Only the nodes that the backup had called knew of it, and only in memory, so a rolling restart made status clean again. They now note its progress in a small file, every 30 s.
A backup that is ended for good must be forgotten somehow, and the image has no shell with which to delete a file. So a start ignores one that is a day old: status has then failed for a day, and the shipped alert forgets after as long.
A record in the log would also outlast those nodes' disks, but would need a write from a read-only key, and a command to take it back.

**Cost.** Status also fails while a backup saves a long import. After one has been ended on purpose, it fails until the nodes that it called restart, a day later or without that file.

**Tests.** `TestABackupThatHasStoppedIsAProblem` and `TestARestartHidesNoBackupThatHasDied`.

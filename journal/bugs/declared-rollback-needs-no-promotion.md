# After a declared rollback, proxies followed the cluster with no promotion

State: fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Every disk was put back from a snapshot of its volume, and `pemba voter rollback` said that proxies would refuse the cluster until it was promoted. The cluster's ID was unchanged, and a proxy allowed a user whose revocation had been lost.

**Cause.** The command forked the log only by way of voters that waited among copied files. A snapshot keeps the files' times of birth, so that log resumed by itself with an ordinary epoch. The declaration was then only a note on the voters' disks, which no client sees.

**Fix.** The command has the leader begin a fork in its next batch, unless the same command has just started the log with one. An earlier fork never counts, since clients may have followed it before the copy was made.
The command's claim depends on three things, and it now waits for each: the fork is committed, every node's proof of freshness from before it has lapsed, and every voter has noted it. A voter refuses a declaration whose epoch is no fork, so the command of version 7 fails where it would have misled.

**Cost.** The command takes 5 s longer. If it is run again after the promotion, the cluster needs another.

**Tests.** `TestEveryDeclaredRollbackForksTheLog` and `TestARollbackIsNotDeclaredWithoutAFork` fail without the fix. `TestDeclarationSeeds` begins the fork under writes, with nodes running and the leader changing, since no epoch had begun in the middle of a term before.
The script passes, with its control, and also when the nodes start before the command.

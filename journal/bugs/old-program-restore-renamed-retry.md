# After a restore by the old program, a renamed client's retry undid a revocation

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** The fifth release's program restored its continuous backup into a new cluster, whose client key had another name. The retry of a keyed grant was applied again.

**Cause.** That program names no clients, so the cluster looked under no former names. It took the keys all the same.

**Fix.** A node refuses keys from a program that has not named their clients. This version's program [can finish that restore](resume-by-new-program-wedges-restore.md).

**Considered.** The node could take the names from the authors of the trail, but keys from before the trail's start come with none.

**Cost.** The old program cannot restore a backup with keys through a new node, even if the names are the same.

**Test.** `TestTheOldProgramLeavesARestoreThatBringsKeysToTheNew` fails without the fix.

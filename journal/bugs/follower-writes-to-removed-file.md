# A continuous backup wrote on to a file that had been removed

State: fixed.

**Found by** an independent tester (a model), who read the code.

**How it showed.** In a simulation, the newest file of changes was removed. The follower went on, and so kept telling the cluster that it was current.

**Cause.** Writes and syncs of an open file succeed though it has no name.

**Fix.** Before it notes its progress, the follower sees that the file of that name is as long as it should be, and otherwise ends with an error. A first form looked only for the name, and another tester (a model) showed on real processes that it missed a file which was emptied, or replaced by a copy. The loss of an earlier file of changes is still found only by a restore.

**Test.** `TestAFollowerEndsIfTheFileThatItWritesIsLost` fails without the fix.

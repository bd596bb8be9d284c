# Status forgets a continuous backup when the node that it called leaves

State: open.

Found by an independent tester (a model), working on the operator's tools and connectors.

**How it showed.** The backup saved nothing from then on, and `pemba status` exited with 0, with no word of it. By reading, the alert still fires for a day.

**Cause.** Only the nodes that a backup has called know of it, and a node that leaves tells nobody.

**What is left to try.** Have nodes note what they hear of a backup from each other, and have the command learn the other nodes. Nothing has been tried.

**Test.** `TestAStoppedBackupIsStillAProblemOnceItsNodeHasLeft` is an expected failure.

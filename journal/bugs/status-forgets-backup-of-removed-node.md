# Status forgot a continuous backup when the node that it called left

State: fixed.

Found by an independent tester (a model), working on the operator's tools and connectors.

**How it showed.** The backup saved nothing from then on, and `pemba status` exited with 0, with no word of it.

**Cause.** Only the nodes that a backup had called knew of it, and a node that left told nobody.

**Fix.** Each region's controller remembers which node the backup called last, from its surveys, and tells the region's other nodes. Once that node is no member, the controller reports on the backup itself. Status names the nodes that know of a late backup.
Having every node take up the report at once was rejected: they would teach each other again after a rolling restart, so nobody could give a backup up.

**Cost.** A name and a duration in each request of a survey. What a node has only heard is not saved, so it is lost if every node restarts while the called node is down.

**Test.** `TestAStoppedBackupIsStillAProblemOnceItsNodeHasLeft` removes a node, the controller, a dead controller and a dead region.

# One node's short history gave a backup a gap

State: fixed. CB1, CB2, CB4, CB8.

Found by an independent tester (a model), working on backups.

**How it showed.** A follower came back while only a region with a short history was up. It took a new base at once, though the other regions had every change and returned 3 s later. The moments between were lost, with their keys.

**Cause.** A read that no holder could answer returned its first error, which was the node's own `OUT_OF_RANGE`. The follower believed the first node that said so.

**Fix.** A read is `OUT_OF_RANGE` only if every holder of some slot has said so (`whyMissing`). The follower also asks each of its other endpoints once before it starts over, since a node of the release before still answers wrongly.
An export now sends the changes that it has gathered before it fails, so a gap begins no earlier than it must.

**Considered.** Waiting until every endpoint says `OUT_OF_RANGE` would stop a backup for good if its list had one retired address.

**Cost.** While a region that may have the changes is down, the backup stays behind, and its alert fires. Other reads of a swept snapshot are `UNAVAILABLE` meanwhile.

**Tests.** `TestASnapshotIsNotCalledGoneWhileASilentHolderMayHaveIt` and `TestOneNodesRefusalCostsABackupNothing`.

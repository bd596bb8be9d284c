# A voter that was refilling refused its peers of version 7

State: fixed. It was in no release.

**Found by** an independent tester (a model), trying [the refusal of version 6](../floor-of-version-7.md).

**How it showed.** A cluster had begun on version 6, and ran version 7. An upgraded voter started with an empty disk, and was restarted or cut off while it replayed the log's old entries. It then called its peers too old for good, and the rolling upgrade could not go on.

**Cause.** A member took the format on its disk for the cluster's. In the middle of a refill that was 5, and only the refused peers could have raised it. We had seen that a refill must keep its connections, and had not followed that through to a connection that breaks.

**Fix.** A disk of an earlier format no longer settles it. When such a member meets a peer that greets as versions 6 and 7 do, it asks the voters for the log's checkpoint, as a command would. It accepts such peers once one shows format 6, and calls none too old before it has asked.

**Cost.** Such a member connects up to a few seconds later. The old voters must have a majority without it.

**Test.** `TestUpgradeOfAClusterThatTheSixthReleaseFounded` now gives a voter and a node their disks of format 5 back, among peers of version 7. The tester's script failed before the fix, and passes.

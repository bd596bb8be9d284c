# A voter kept `--accept-loss` for good, and stopped every node at a later election

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** The operator repeated the command while the first empty voter was being refilled. All recovered. When a voter that had heard only the second command first came to lead, every node refused checks until it was restarted.

**Cause.** That voter waited for a break in a later term than the one which already had it, so it wrote one of its own.

**Fix.** An accepted loss ends with any sitting leader's batch. After that a break would protect no node.

**Cost.** None.

**Test.** `TestAVoterThatAcceptedALossInVainBreaksNoLaterHistory` fails without the fix. The tester's script passes.

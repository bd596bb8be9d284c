# A voter that takes 15 s to stop loses its watermark

State: open. `TestAStopOfAnyLengthKeepsTheWatermark` is expected to fail.

**Found by** an independent tester (a model), by reading. It was reproduced in the simulation, and not on real processes.

**How it shows.** One voter of three is stopped while its disk holds up a sync for 30 s, and another dies. The first starts again, and the log waits for the dead voter or an operator. Nothing is lost. After a stop of 13 s the two resume.

**Cause.** The [watermark](../watermark.md) is renewed until the voter is told to stop, and lapses 15 s later. A stop waits for any write that is under way, and then syncs the log and its seal.

**Tried.** [Renewing until the log is closed](../unshipped/renew-while-stopping.patch) makes that test pass, and loses writes. A voter on a hung disk is the one that an operator stops and replaces, and its process may linger through the override. It then keeps a good watermark, starts again, and forms a majority with a voter that never heard of the override.
That would widen [an open loss](watermark-outlives-override.md) to spare a rare wait, so it was not kept. `TestAVoterThatWasStillStoppingDuringAnOverrideNeverCountsAgain` fails with the patch.

**Not tried.** The process could end without waiting for its disk, as in a crash. But the kernel keeps the folder's lock until the slow sync has returned, so that would help only where several shorter syncs add up.

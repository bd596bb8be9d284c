# A store went on after a sync had failed during a removal

State: fixed.

**Found by** `TestASyncThatFailsOnceStopsTheStoreAndCostsNoShare`, which failed 4 runs of 660 on busy cores.

**How it showed.** A sync of the data directory failed, and the store did not stop. No loss was seen.

**Cause.** Pebble removes old journals in the background, and that saves and syncs the seal. Pebble does not report such an error, and our filesystem did not record it.

**Fix.** A removal that fails is a failure of the disk, unless the file has already gone. The test is unchanged, and then passed 2,135 runs.

**Cost.** A node or voter that cannot remove one of Pebble's files now stops.

**Test.** `TestARemovalThatFailsIsAFailureOfTheDiskUnlessTheFileHasGone` fails without the fix.

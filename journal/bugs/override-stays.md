# An override stayed in force

State: fixed. X58.

Found by an independent tester (a model), working on the voters and their recovery.

**How it showed.** `pemba voter override` was rightly accepted, and the only voter with the newest writes crashed before the others had caught up. They elected a leader without those writes.

**Cause.** The flag was never cleared. Every later survey took whichever majority was present, and lowered the floor to theirs.

**Fix.** An override applies to the next survey alone, which checks again that enough disks are intact.

**Cost.** If the voter with the longest log fails just after an override, the others wait for it, or for a second override.

**Test.** `TestOverrideEndsOnceItIsUsed` failed before the fix.
With this fix taken out, the simulation's `TestVoterSeeds` finds the loss in its first four seeds. The script now passes.

# Two old disks, and a voter that had been down, led a log that had grown

State: fixed. A case of X49, found in the work on the fourth version.

**Found by** an independent tester (a model), working on the core.

**How it showed.** One of three voters was down while the log grew to five. After a power cut, the other two came back from copies of before then, and those three were up first. They elected a leader, and allowed a revoked user. The two that held the revocation then stopped.

**Cause.** Only a log of one or two voters waited for the others in its config. That assumed that a majority of a larger one includes a disk that knows of the growth, but a voter that was down has a sound disk and does not know.

**Fix.** Every voter that starts and hears from no leader listens for a second, and waits for each voter that is listed, has called or was being added. That replaces the special case, and covers swaps as well as growth. Old disks with old configs, cut off from the others, [still cannot know](grown-old-disk.md).

**Cost.** A cold start takes a second longer. One whose config still lists a removed voter waits for a corrected file or an override, and says so.

**Test.** `TestOldDisksAndAVoterThatMissedTheGrowthDoNotLead` fails without the fix.

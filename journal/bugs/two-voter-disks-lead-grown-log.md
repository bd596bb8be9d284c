# Two old disks, from when the log had two voters, led a log of five

State: fixed. A case of X49, found in the work on the fourth version.

**Found by** an independent tester (a model), working on the fixes of voters' identity.

**How it showed.** After a power cut, both were put back and were up first. They allowed a revoked user, and acknowledged a write that was then lost.

**Cause.** Only a lone voter waited for the others in its config. Two vouched for each other.

**Fix.** Two voters also listen for a second, and wait for the others if they know of three or more. As with one voter, old disks with old configs that are also cut off cannot know: see [grown-old-disk](grown-old-disk.md).

That was not enough, and [every cold start now waits](three-voter-disks-lead-grown-log.md).

**Cost.** A log of two voters restarts a second later.

**Test.** `TestDisksOfTwoVotersDoNotLeadALogOfFive` fails without the fix.

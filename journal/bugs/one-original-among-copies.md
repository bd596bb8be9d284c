# Two copied folders led beside a voter that had missed its removal

State: fixed, unless half of the earlier membership are such voters.

**Found by** an independent tester (a model), trying to break [the wait of copied folders](../copied-folders.md).

**How it showed.** Of three voters, one died and was replaced, and the log grew to five. The other two were put back from copies of before that, out of reach of the rest, and the dead one's machine returned. Those three acknowledged a write that the log lacks, and allowed a revoked user.

**Cause.** A copy stopped waiting at the first witness whose folder was its own. That one had been down since the copy, and knew no better.

**Fix.** A copy needs such witnesses to be half of the voters.

**Again.** That held back only the copies, so [a second tester got past it](original-copy-and-empty.md).

**What stays.** One copy and one such voter are enough if the log had two. To refuse that is to refuse the plain case in which one of two voters is put back.

**Cost.** The command is now needed when most folders are copies or empty, where it was when all were.

**Tests.** `TestAVoterThatMissedItsRemovalVouchesForNoMajorityOfCopies` failed before the fix. `TestAsManyCopiesAsTheLogSurvivesNeedNoCommand` bounds its cost.

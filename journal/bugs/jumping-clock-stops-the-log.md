# A leader whose clock kept jumping had every check refused

State: fixed.

**Found by** `TestClockSeeds`, in four of its first 120 fresh seeds, once it judged refusals.

**How it showed.** The leader's wall clock stepped ahead several times a second, and the other clocks were right. No node could prove that it was fresh, and the leader was not replaced. No answer was wrong.

**Cause.** A jump may be the end of a suspension, so the leader sets aside every report and record from before it. New ones take a trip, and the next jump came first.

**Fix.** A jump within 5 s of the last one counts only if the system says that the machine was suspended.

**Considered.** Adding a short jump to the age of each report would have let a wrong clock pass for one that agrees with the others.

**Cost.** A virtual machine that is paused twice within 5 s of running is, the second time, like one whose clock is not corrected at once.

**Test.** `TestALeaderWhoseClockKeepsJumpingStillProvesItsTime` failed before the fix.

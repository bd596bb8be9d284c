# A watched check that waited for the governor was failed as too costly

State: fixed.

Found by an independent tester (a model), with the judge.

**How it showed.** On three crowded cores, the judge failed four runs of four with an error in place of a watched answer. With `-seed 93106 -restarts` it was `RESOURCE_EXHAUSTED`, for costly checks. On five cores that seed passed. The build before the latest changes passed it on five cores, and twice on three.

**Cause.** [An earlier fix](waiting-check-called-costly.md) blames costly checks only after a second of work. But a long pass read its meter after the pacer's step, so each wait for a slice counted as work. A build that logged the meter blamed checks twice in one run. Of the 1.87 s and 2.25 s that they were charged, they had spent 1.82 s and 2.12 s in the pacer.

We first suspected the latest changes to the governor. The meter is older than those. Whether they make the waits longer was not measured. By reading, they do so only while healing work waits too, which then takes its half of the cores and a part of the least share. With the fixes below, one run of the judge with that seed on three crowded cores passed.

**Fix.** The meter stops before the step, and starts again after it. A stream on a node that has no time for it ends with `UNAVAILABLE`, and its client tries another node.

**Cost.** A watched long pass reads the clock once more at each pause. A stream whose checks are costly indeed, but get under a second of a saturated node's time, now ends too, where only those checks failed.

**A pause.** The meter reads the wall clock, so it also counted a pause of the process in the middle of a step. A step should take about 0.1 ms, and now counts for at most 25. The process's own processor time was the alternative, but that needs a system call at each step, and includes the other threads'.
The meter still counts shorter times in which the kernel withholds the core. Steps of over 1 ms came to 0.05 s and 0.09 s in those two cases.

**Test.** `TestAWaitForTheGovernorIsNotMeteredAsWork`. Without the fix, its check is charged for 2.8 s. `TestAPauseInTheMiddleOfAStepIsNotMeteredAsWork` tests only the meter, since a step takes no time on the simulated clock.

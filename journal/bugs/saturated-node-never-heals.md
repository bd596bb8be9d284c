# A saturated node never finished the work that would have ended its saturation

State: fixed.

**Found by** a reader (a model), in a review of the design, and by earlier runs at 200 million relationships.

**How it showed.** A lone node of one core, with 10 million relationships, restarted without its saved skeleton beside 150,000 checks a second. Warm, it answers them all. It said that it was healthy, and failed over half of them until the run ended 35 s later. Idle, it was warm in 6 s.

**Cause.** Each check without the skeleton's subjects costs several times as much, so checks took the whole core, and the read of subjects had a sixteenth of it. Four smaller faults made that less still.

- The first read hurried only its loader. The scan that feeds it gave way, on every owner.
- A copy's waits for its peer were charged as work, and its two pacers each charged for the same time.
- A lone worker woke the governor once too often, and then waited behind its probe before each slice: up to 20 ms in place of 1 to 4.
- A merge kept the class that it began with, and held the only turn while the debt grew. Four rests were multiples of times that included waiting.

**Fix.** One class with half of the cores: see [healing.md](../healing.md), which also has the figures and the costs.

**Tests.** `TestASaturatedRegionHealsWithinThreeTimesWhatAnIdleOneTakes` takes each structure away in a simulated region. `TestAWaitForAPeerIsNotChargedAsWork`, `TestNestedPacersChargeForTheSameTimeOnce`, `TestAMergeThatBeganAsRoutineHealsOnceTheDebtIsOverdue`, `TestFoldsKeepUpWithTheLogOnASaturatedNode` and `TestAStopwatchLeavesOutWaitsForTheGovernor` hold the parts. `scripts/measure/heal.sh` shows it on real processes.

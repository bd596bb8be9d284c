# A lone voter's restart brought back a step of its clock that no longer counted

State: fixed. It was never released.

**Found by** a developer (a model), reading [the fix for a lone voter's clock](lone-voter-clock-ahead.md).

**How it showed.** In a test, the clock was set back by 4 s, and the process restarted two hours later. It then followed a step ahead of 8 s, where the limit is 5 s, so a ban could expire early.
After an old step ahead, a new one of 2 s had checks refused.

**Cause.** The sum of recent steps fades in memory. The file `clock` is written only when the time moves, so it kept the sum as it was then.

**Fix.** A start fades the sum by the file's age on the boot's clock.

**Cost.** None.

**Test.** `TestARestartRevivesNoStepThatALoneVoterHadForgiven` failed before the fix, in both directions.

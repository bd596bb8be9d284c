# A lone voter forgot its machine's time service, and followed the hardware's clock

State: fixed. It was never released. A gap in [the wait after a boot](lone-voter-clock-ahead.md).

**Found by** an independent tester (a model), working on the log.

**How it showed.** A machine booted an hour ahead, and its voter did not wait for the time service. A ban of 30 minutes ended at once. That followed a power cut soon after a start, a second boot soon after the first, or a config file that still listed a removed voter.

**Cause.** The file `clock` was not synced. It had the kernel's state at the last look, which was made once a minute. And the config file, not the log, said whether the voter was alone.

**Fix.** The file is synced, and says whether a time service was ever seen. A voter looks each second until it sees one. It waits if either its log or its config file has it alone.

**Cost.** A machine whose time service has been removed waits for up to a minute after every boot. A voter that has never seen one still does not wait.

**Test.** `TestALoneVoterNeverForgetsItsMachinesTimeService` fails in all three cases without the fix. The tester's script passes with all four triggers.

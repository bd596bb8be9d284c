# Many slightly costly watched checks delayed a revocation by 3 s

State: fixed, but for about a twentieth of the time.

**Found by** an independent tester (a model), as a third trigger of [watched-revocation-waits-for-round](watched-revocation-waits-for-round.md).

**How it showed.** About 45,000 checks of 0.2 ms each delayed the news of a plain one by 3.3 s. The same work in a tenth as many checks delayed nothing.

**Cause.** Each counted as quick, and nothing bounded their sum.

**Fix.** Once the work of a stream's quick checks has taken a second, a check is quick only if it ends within 256 steps. That lasts twenty times as long as the late round, and the next round may be late again. The script's denial now comes after 0.3 to 0.4 s.

Our first try ended the stream. The demoted checks could not all be made in time, and were not blamed, since only long passes were metered and these need none. A slow check's quick passes now count too.

Our second try went by the clock, and ended only after a short round. Another tester paused a node for 1.1 s, and a sound stream then got errors for good (`pause-strains-watch-for-good`). Work is now metered in steps of at most 25 ms, and the state always ends. `TestAStreamThatWasOnlyHeldUpKeepsItsQuickChecks` failed for that.

**Cost.** Such a stream's demoted checks can get `RESOURCE_EXHAUSTED`, as any costly ones can, where they used to be answered late.

**Tests.** `TestManySlightlyCostlyChecksDelayNoOthersNewsForLong` and `TestAHurriedCheckMayBeGivenFewerStepsThanAQuickPassHas` failed without the fix. `TestTheWorkOfAQuickPassIsMetered` was not run without it, but the script was.

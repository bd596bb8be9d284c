# A voter that was cut off made the override fail

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** The command reached all three voters, of which one could not reach the others. It failed every time, with advice to empty the two disks that had the newest writes.

**Cause.** It stopped at the first refusal, and the voter that heard no majority refused.

**Fix.** It leaves out voters that hear no majority, as if they were down. If that is all of them although most run, or if a loss is to be accepted and such a voter has data, it asks for them to be reconnected.

**Cost.** None.

**Tests.** `TestAnOverridePassesOverAVoterThatIsCutOff` failed before the fix.

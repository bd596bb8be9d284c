# One boot with a late time service had every earlier time refused

State: fixed, before any release had it.

**Found by** an independent tester (a model), on real processes. A bind mount gave the process its boot id, and `strace` gave it the kernel's word on the clock.

**How it showed.** `pemba serve` started after a boot, a moment before its clock was set. From then on, `pemba audit --since` and `pemba backup --as-of` refused every time from before the boot, since "the log's time was ahead of the clocks". It never had been.

**Cause.** The offset `Unset` is a large positive number, and records of any positive offset were marked as `change.Ahead`, which casts doubt on all before them.

**Fix.** They are marked as `change.Unbounded`, since the log's time can then only be behind.

**Test.** `TestALoneVoterJudgesNoExpiryAfterABootUntilItsClockIsSet` required the wrong mark. It now requires the right one, and failed without the fix.

# A lone voter's clock was set back, and expired grants allowed

State: fixed, but for a clock that is [wrong when the machine boots](lone-voter-clock-ahead.md#why-no-fix-is-possible-for-the-rest).

**Found by** a reading of the fix for a clock that is ahead. A test had asserted it as if it were right.

**How it showed.** The clock of `pemba serve`, or of a lone voter, was set back by a minute. Checks were refused for 55 s. From then on every grant lasted a minute too long, and status reported nothing. If the voter was down or paused for longer than the step, nothing was refused at all.

**Cause.** The clock was compared only with the log's last record, so the doubt ended once it had caught up with that.

**Fix.** It is compared with the time that the voter keeps by its monotonic clock, and across restarts by the machine's boot. Steps back add up as those ahead do. Past 5 s the time is in doubt until the clock returns, or `pemba accept-clock` is run.

**Cost.** A step back of over 5 s that was a true correction now needs that command too, once the clock has reached the log's time.

**Test.** `TestALoneVoterVouchesForNoClockThatWasSetBackUntilItIsAccepted` failed before the fix, in all three cases.

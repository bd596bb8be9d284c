# A lone voter took the start of ntpd for the setting of its clock

State: fixed, from a reading of ntpd's source. No time service was run, since that would set the machine's clock.

**Found by** a review (by a model) of the wait for a time service, as a lead.

**How it would show.** A machine boots with a wrong clock, and its lone voter [waits for the time service](lone-voter-clock-ahead.md). The wait ends as ntpd starts, some seconds before it steps the clock, so the log's time follows the wrong one.

**Cause.** The voter asked only whether the kernel calls the clock synchronized. Several versions of ntpd begin by setting the kernel's status to `STA_PLL` alone, which clears `STA_UNSYNC`. Others keep that flag.

**Fix.** Those versions also set the estimated error to their `MAXDISPERSE`, which is 16, and the offset to zero. A clock in just that state does not count as set.

**Cost.** A clock that is truly in that state keeps the voter waiting until ntpd's next update, and at most until a minute after the boot. Any other service that claims too early is still believed.

**Test.** `TestAClockIsNotSetMerelyBecauseNtpdHasStarted` fails without the fix. Its kernel is a stand-in.

# One voter that was put back with its memory lost a write

State: fixed, but for a snapshot that is only seconds old. See [lapses](../lapses.md).

**Found by** an independent tester (a model), when [watermarks](../watermark.md#the-two-losses-that-it-left) were built. The manual then made an assumption of it.

**How it showed.** A is cut off, B and C acknowledge a revocation, and C dies. B is put back to before the revocation, and A returns. They go on, and allow the user.

**Cause.** B looked only at its own clocks, which had been put back with it.

**Fix.** A tells B what it expects of the time since B's boot, and B then waits to be vouched for.

**Cost.** A freeze that stops a machine's clocks for 5 s counts as a restart without a watermark.

**Tests.** `TestAVoterThatIsPutBackWithItsMemoryAndItsClocksDoesNotResume`, `TestALeaderWhoseClockHasLostTimeSendsNoEntryOnANewStream` and the searches with a voter put back fail without the fix.

# A hardware clock that never answers keeps a voter from stopping

State: fixed. It was in no release.

**Found by** a review (by a model) of the change that had voters [read that clock](reused-revisions.md).

**How it showed.** A voter whose read of the hardware clock did not return went on working, but did not end at SIGTERM.

**Cause.** The reader was one of the workers that a stop waits for.

**Fix.** `hardwareclock.Watch`, which nodes use too, starts its own goroutine, and nothing can wait for that. It holds nothing that a stop must release.

**Cost.** None.

**Test.** `TestAVoterStopsThoughItsHardwareClockHangs` fails if a worker reads the clock.

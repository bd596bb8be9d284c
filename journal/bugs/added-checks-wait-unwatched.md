# Added checks waited unwatched while checkpoints kept coming

State: fixed.

**Found by** an independent tester (a model), working on watched checks.

**How it showed.** A server added 50 fully consistent checks a second to one watcher. A revocation was reported up to 92 s late, with no error.

**Cause.** A stream took its requests one at a time, and each waited for its own trip to the leader. The rest lay unread in the stream's window. Neither client timed a check that had no answer.

**Fix.** Requests are read as they arrive, and those that wait together share one trip. A checkpoint is held back until the requests that had arrived when it fell due are answered. Both clients end a watcher when a check has had no answer for 5 s. [The design](../watched-checks.md#slow-checks-and-requests-that-wait) has the options.

**Cost.** One more goroutine for each stream. A stream ends if a request waits for over 5 s, as for its key's rate.

**Tests.** `TestFullyConsistentAddsShareTheirTripsToTheLeader`, `TestNoCheckpointPassesACheckThatWaitsForItsRate` and `TestTheGoClientsWatcherFailsWhenACheckStaysUnanswered` fail without the fix. In the tester's script the denial now comes after 0.2 s.

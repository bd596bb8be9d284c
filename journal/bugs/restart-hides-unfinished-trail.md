# A restart hid an unfinished copy of the trail

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** An emptied voter restarted before it had copied the trail, and passed `/healthz` with no page of three.

**Cause.** Only its memory said that it had been refilled.

**Fix.** After every start a voter lacks the trail until it has looked. If all the others once said that they had nothing before its first record, that is noted in `trail.beginning`, so that it need not wait for a voter that is down.

**Cost.** A voter passes `/healthz` up to 100 ms later. One whose trail is shorter than the history must hear from all the others once.

**Tests.** `TestARestartHidesNoUnfinishedCopyOfTheTrail` failed before the fix. `TestAVoterRemembersThatNoOtherHasMoreOfTheTrail` covers the note.

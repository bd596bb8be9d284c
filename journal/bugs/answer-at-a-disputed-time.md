# A node could answer at a time that had just been in dispute

State: fixed.

**Found by** an independent tester (a model), as a lead from reading. A test then showed it.

**How it showed.** Just after a dispute of the clocks ended, the leader told probes that nothing was wrong, and that its last record was 0.2 s old. That record's time was a minute behind. A node that had not heard of the dispute would have judged expiry by it.

**Cause.** The lag of a record was counted from when it was made, whatever time it bore.

**Fix.** The lag is also at least how far the record's time is behind the leader's. If the leader hears too few clocks to say, it vouches for no record that it made in doubt.

**Cost.** None.

**Test.** `TestNoAnswerVouchesForARecordOfADisputedTime` failed before the fix.

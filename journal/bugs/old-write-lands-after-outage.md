# A write from before a long outage was committed after it

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** A grant lay in a paused voter's socket while the log was down for 80 s. The log resumed, the user was revoked, and the grant was then committed, though the leader should reject any snapshot that is over 60 s old.

**Cause.** The window's newest generation took the time of the first batch after the outage. So the snapshots from before it counted as recent for another minute.

**Fix.** If the last record is over 60 s older than the next, the horizon moves past it at once.

**What is left.** The window still moves by generations, so around a shorter outage a snapshot may be accepted for about two minutes.

**Cost.** A write that is prepared during such an outage takes one more attempt. If it had been sent twice, its outcome is reported as unknown.

**Test.** `TestAProposalFromBeforeALongOutageIsTooOld` failed before the fix.

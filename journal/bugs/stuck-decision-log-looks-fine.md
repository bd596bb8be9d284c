# Status said nothing of a decision log that was not being written

State: fixed in status. No alert fires until decisions are dropped.

**Found by** an independent tester (a model).

**How it showed.** The log went to a pipe whose reader had died. After 70 s status said that nothing was wrong, and a restart then lost 5,000 decisions. The only signs were in the log itself: no checkpoints, and then a gap with no number.

**Cause.** Status knew of dropped decisions and failed uploads, but not of a write that hangs or fails. Decisions are dropped only once 80,000 wait, which on a quiet node takes a day.

**Fix.** Status names a write that has been unfinished for 10 s. A start that records a gap also logs a warning. It is no problem in status, since nothing is then left to mend.

**Cost.** None.

**Test.** `TestStatusNamesALogThatIsNotBeingWritten` failed without the fix.

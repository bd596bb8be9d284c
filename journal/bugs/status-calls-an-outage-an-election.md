# Status called a lasting outage an election

State: fixed.

**Found by** an independent tester (a model), working on the status page.

**How it showed.** With one voter dead and another 3 s away, status still said after a minute that the election "takes a second or two. Checks go on meanwhile". Beside a demoted voter, it also advised an empty disk with no warning.

**Cause.** It knew only that a majority was in touch, and not for how long nothing had been committed.

**Fix.** Each voter says how long its log has stood still. After 5 s, status says that writes and checks have stopped, and where to look. The advice about the disk has its warning.

**Cost.** None.

**Test.** `TestAnElectionThatLastsIsCalledAnOutage` failed before the fix.

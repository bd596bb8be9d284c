# The proxy could pass on the status of an HTTP read, and then cut its body

State: fixed.

**Found by** the [test of every way in](../ways-in.md).

**How it showed.** A watch whose key was removed got 200 and then a broken connection, in place of the refusal.

**Cause.** The end of a link cancels a read that has not begun to answer. If the answer began at the same moment, the read was cancelled and passed on as well.

**Fix.** Such a try counts as failed, and is made again.

**Cost.** None.

**Test.** It is a race. `TestNoWayAnswersAKeyThatIsRemovedInMidCall` showed it in its one run before the fix, and in none of 20 after.

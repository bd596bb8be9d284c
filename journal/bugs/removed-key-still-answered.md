# A waiting call was answered after its key was removed

State: fixed.

**Found by** an independent tester (a model), working on keys.

**How it showed.** A check, Grants and Expand waited on a node that trailed the log. Their key was removed, and they were then answered, with a row that was written after that.

**Cause.** A call with a single reply asked about its key only when its request was decoded.

**Fix.** The guard asks again before every reply and every error. So does a check on the fast path, if it has waited for a peer. A call that makes changes is still told that it has made them, or may have, but not why it was refused.

**Cost.** One or two more look-ups of the key in each call that is not answered at once.

**Tests.** `TestACallThatWaitsForTheLogIsNotAnsweredForARemovedKey` and `TestACheckThatWaitsForAPeerIsNotAnsweredForARemovedKey` failed before the fix.

## On the check stream

An independent tester (a model), working on the clients, found that a check which waited on the stream was answered after its key had lost `check`, or the resource's type. The stream itself needs no access, and each check was judged only as it arrived.
A check that is not answered at once is now judged again before its reply, which costs it one more look-up of the key. `TestNoWayAnswersAKeyThatLosesItsCallsInMidCall` and its twin for types fail without this.

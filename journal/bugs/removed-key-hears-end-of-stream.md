# A stream ended well after its key had been removed

State: fixed.

**Found by** the [test of every way in](../ways-in.md).

**How it showed.** A continuous backup's call waited for a lagging node, its key was removed, and it was told that there were no more changes.

**Cause.** The key was looked at before each message, and when a stream failed. That a stream has no more to say is an answer too.

**Fix.** The guard looks at the key when any stream ends. A call that makes changes is still told that it has made them.

**Cost.** None.

**Test.** `TestNoWayAnswersAKeyThatIsRemovedInMidCall` fails without the fix.

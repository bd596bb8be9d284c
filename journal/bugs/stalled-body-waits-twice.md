# An HTTP body that stalled at its start was awaited for twice the limit

State: fixed. No answer was wrong.

**Found by** [trying the limits on time](../limits-tried.md).

**How it showed.** A client sent one byte of its body and no more. It got its 400 after 60 s, and the manual says 30.

**Cause.** The look for a byte order mark dropped the read's error, so the decoder read again with a new deadline.

**Fix.** A body's error is kept, and every later read gets it.

**Cost.** None.

**Test.** `TestABodyThatStallsAtItsStartIsAwaitedOnce` fails without the fix.

# The Go client took a route that had grown long for overload

State: fixed. It was never released.

Found by `TestChecksAreAnsweredWhenTheWayGrowsLong`, which failed 13 of 40 runs.

**How it showed.** After the way to idle nodes had grown by 600 ms, checks failed with "the nodes that could answer are overloaded".

**Cause.** The router takes a wait that goes on growing for overload. It measured the wait by the oldest unread message, which falls short by the gap before that message. Every message took 600 ms, but a gap of 70 ms made the wait settle at 530, and the next gap of 10 ms made it 590.

**Fix.** The wait settles at no less than that of the last message that was read.

**Cost.** A true overload must grow by one more gap between messages before it is seen. Under load that is a millisecond.

**Test.** `TestALongerRouteIsNotOverloadWhenMessagesAreUneven`, which fails without the fix.

# An old node acknowledged writes after the format had risen, and their tokens were called lost

State: fixed. It came with epochs in tokens, and was never released.

**Found by** the checker of an independent tester (a model), when its run through an upgrade was repeated on the last fixes.

**How it showed.** A node of 0d57b4c was started with an empty disk just after the cluster had turned to format 3. Two writes through it were committed and acknowledged. Other nodes refused their tokens, and said that the writes had been lost. No answer was wrong.

**Cause.** Such a node stops only once it has read the log as far as the rise, and takes writes meanwhile. Its tokens name no epoch, and the rise begins one.

**Fix.** A proposal says which format its node reads, in a field that earlier releases leave at zero. From format 3 on, a voter refuses one from a node that cannot read the log.

**A proposal that was passed on as the format rose** was thought to be able to follow the rise. It cannot. The leader rejects any whose snapshot is from before the rise, and a node that is too old never has a later one.
`TestAWriteThatWasPassedOnAsTheFormatRoseIsRejected` shows that, for the rise's own batch and for the next leader.

**Cost.** One byte in each proposal. The old node's callers wait until it stops, and are then told that the write may be saved.

**Test.** `TestANodeOfAnEarlierReleaseWritesNothingOnceTheFormatHasRisen` fails without the fix. The checker's run, repeated once with the fix, had no such token, but it had also passed once without.
A script that started an old node on a log of plain writes got no write through it, with or without the fix, so the trigger on real programs is not fully known. In the failing run, that node was waiting for the rows of an import.

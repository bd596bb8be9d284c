# A replacement acknowledged entries before it said that its disk was used

State: fixed. A gap in [an earlier fix](empty-start-condemns-sound-disks.md), and never released.

**Found by** a reading of the code (by a model), and then shown by the test.

**How it showed.** For up to 50 ms the leader counted on a refilled disk that it did not know to be used. If the replacement was lost then, the disk before it counted as an old copy, and not as an empty one. That could cost a write only if more disks were old or lost than the log can survive.

**Cause.** The disk was declared used at the next tick.

**Fix.** It is declared before the round's messages leave, so the news travels with the first acknowledgement that is sent once the cluster's name is known.

**Cost.** None. Other voters still learn of it a moment after the leader. One that has not counts the earlier disk as an old copy, which recovery allows for.

**Test.** `TestADiskIsKnownToBeUsedOnceItHasAcknowledged` fails without the fix.

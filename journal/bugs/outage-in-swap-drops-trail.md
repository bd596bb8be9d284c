# A swap that met an outage of 20 s deleted the audit trail

State: fixed. It was a hole in [the copying of the trail](voter-swaps-drop-audit-trail.md).

**Found by** an independent tester (a model), trying to break that fix.

**How it showed.** A lone voter was cut off from its successor for 20 s during the copy. After the heal the swap ended at once, and the trail had 24 of 153 changes.

**Cause.** The outage used up the 15 s for which a stalled copy may hold up a swap, so the old voter left before the next try.

**Fix.** That time does not run while the voter that is to be replaced does not answer its successor. The leader still does not wait for one that it finds down itself.

**Cost.** If only those two cannot reach each other, the swap waits until they can.

**Test.** `TestASwapThatMeetsAnOutageStillHandsOnTheTrail` fails without the fix. The tester's script passes.

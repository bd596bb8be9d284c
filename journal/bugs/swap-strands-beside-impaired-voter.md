# A swap never ended beside a full voter that the log needed already

State: fixed. It came with [the rule for who counts](../who-counts.md), and no release had it.

**Found by** an independent tester (a model), trying to break that rule.

**How it showed.** Of two voters, one was short of space, and the other was replaced. The successor got its vote, but the old voter never left, so the full one could not be replaced either.

**Cause.** A removal may not leave the majority worse than it was. In the middle of a swap that was judged by a majority of the old voter and its own successor.

**Fix.** The removal of either is compared with the removal of the other.

**Cost.** None.

**Test.** `TestASwapEndsBesideAFullVoterThatTheLogNeededAlready` failed before the fix.

# A swap stalled with two votes in one zone

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** While C was short of disk space, B was replaced in its own zone. The new voter got its vote, and B never left. Losing that zone then stopped the log. After a dead A was removed, the zone acknowledged a revocation by itself.

**Cause.** A learner was promoted on its own state alone, but the old voter's removal waited for any member that lacked idempotency keys. A voter that is short of space lacks them for as long as that lasts.

**Fix.** A learner votes only once nothing would keep the old voter, which then leaves in the next tick. A leader that is being replaced hands over at once, not after 3 s. No other voter may leave meanwhile. A voter that is short of space holds up no change, and `skip-copy` says so.
The same mistake needed no fault with two or four regions: in every swap within a region, half of the regions were a majority for a moment. The old voter's vote now counts for nothing there (`Membership.Deciding`).

**Considered.** Letting `skip-copy` end the wait for room would have made that voter forget keys, and it would lack the next ones at once. Pausing writes during the swap would have kept restarted voters from ever showing that they have the keys.

Both still vote for about two round trips. [Another fix](zone-lost-while-leader-is-swapped.md) lets the log outlive their zone then too.

**Cost.** A swap waits for another swap's copy before its voter gets a vote, where it used to wait after.

**Tests.** `TestAVoterThatIsShortOfSpaceHoldsUpNoSwap`, `TestASuccessorGetsNoVoteWhileTheOldVoterMustStay`, `TestNoOtherVoterLeavesDuringASwap` and `TestARegionWithTwoVotesMakesNoMajorityOfHalfOfTheRegions` failed before the fix.

# Losing a zone in the middle of its voter's swap stopped the log

State: fixed, from format 5.

**Found by** an independent tester (a model), working on the log.

**How it showed.** The leader was replaced by another voter of its zone, and that zone was cut off 2 s later. It had two votes of four, so the two sound zones refused everything, and so did the override.

**Cause.** Every swap passes through a membership in which both vote. A leader stayed there for over 3 s.

**Fix.** A leader hands over at once. And while neither voter of a swap works, the others count by themselves alone (`Membership.Bystanders`), and so finish the swap.
A majority of those is a majority of the old voters and of the new, and it meets every majority of all. So these are the quorums of Raft's joint consensus, and each voter may choose by itself which to count by. A voter that restarts must be vouched for by both.

**Considered.** Handing over before the promotion only shortens the moment. Taking the old vote first would have the loss of either other zone stop the log. The library's own joint configurations allow no other change meanwhile, which a leader needs to [discount a restarted follower](../recovery.md).

**Cost.** A voter that restarts in that moment needs as many others as it does before and after it. The two of the swap no longer count as two witnesses.

**Tests.** `TestARegionCanBeLostAtAnyMomentOfItsVotersSwap` fails without the fix. The search covers the new quorums, and `TestTheSearchFindsEachLossWithoutItsFix` loses a write if a survey ignores them.

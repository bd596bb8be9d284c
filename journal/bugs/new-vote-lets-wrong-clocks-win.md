# A change of voters gave the majority to wrong clocks

State: fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** One voter of two had a clock that was an hour ahead, which did no harm. `pemba voter add --replace` then gave a vote to another clock that was as wrong. For a moment two clocks of three were ahead, and the log's time followed them.
A ban lapsed early, for good, and with the clocks corrected every check was refused for that hour.

**Cause.** Nothing looked at clocks when the members changed, though the leader hears every learner's clock and knows the true time. Removals had the same fault: removing one of four voters, of which two had wrong clocks, left those two a majority.

**Fix.** One rule, in `voter/clockvote.go`. A clock is right if it is within a second of the time that the present voters keep. A vote is given or taken only if at least half of the resulting voters' clocks are seen to be right, and the newcomer's is among them.
A clock that is not heard is not right. While the time is disputed no clock is, since a newcomer would otherwise decide the dispute by chance. A lone voter compares with the time that it kept, so adding a voter does not accept a step.
The command waits and says which clock is wrong, as it does for a full disk, and goes on by itself once the clock is corrected.

Half is enough, because the time moves only to where more than half of the clocks have got.

**A wrong guess.** The rule first held for the removal that ends a swap too. `TestARegionCanBeLostAtAnyMomentOfItsVotersSwap` then failed: if the region with both voters is lost, only two clocks of four are heard, and that removal is what makes them a majority again.
So a swap is judged once, as its vote is given.

**Cost.** While the clocks are in dispute, a dead voter cannot be replaced under a new name until the wrong clock is corrected.

**What it does not cover.** A voter that keeps its name and vote on another machine is no change of members, and nor is a clock that goes wrong later. Those remain under the assumption that most clocks are right.

**Tests.** `TestAWrongClockGetsNoVoteUntilItIsCorrected`, `TestNoRemovalLeavesMostClocksWrong`, `TestNoVoteIsGivenWhileTheTimeIsDisputed` and `TestALoneVotersStepIsNotAcceptedByAddingAVoter` failed in every case before the fix. `TestAVoterWithAWrongClockCanBeRemoved` bounds the cost.

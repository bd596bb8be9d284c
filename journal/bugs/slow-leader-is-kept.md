# A leader that cannot carry the load stays, if the others could only just carry it

State: open. It is a limit of [the trials](../slow-leader.md#what-is-left).

**Found by** the design of those trials.

**How it shows.** The leader's links carry 160 kB/s, the others' 260, and the log needs 200. Commits get later and later, and nobody objects.

**Cause.** A follower objects only if its links carry three times what the leader delivers. With no margin, a load that fills every link would move the lead round for ever.

**Tried.** A trial was given 0.8 s in place of a third of one, which is a margin of 1.25. The leader above then gave way. Equal links that were too narrow caused no election in two minutes, with three voters or five, and 32 seeds of `TestSlowSeeds` passed.
It was not kept. It only moves the limit, and a simulation has no processor, so it cannot show whether real voters under a flood would then pass the lead round. That needs measuring first.

**Test.** `TestALeaderThatCannotCarryTheLoadGivesWayToOneThatCan` is expected to fail.

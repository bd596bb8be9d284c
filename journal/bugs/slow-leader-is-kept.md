# A leader that cannot carry the load stays, if the others could only just carry it

State: open. It is a limit of [the trials](../slow-leader.md#what-is-left), and no other rule has been tried.

**Found by** the design of those trials.

**How it shows.** The leader's links carry 160 kB/s, the others' 260, and the log needs 200. Commits get later and later, and nobody objects.

**Cause.** A follower objects only if its links carry three times what the leader delivers. With less of a margin, a load that fills every link would move the lead round for ever.

**Test.** `TestALeaderThatCannotCarryTheLoadGivesWayToOneThatCan` is expected to fail.

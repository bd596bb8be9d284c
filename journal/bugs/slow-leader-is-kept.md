# A leader that cannot carry the load stays, if the others could only just carry it

State: open. It is a limit of [the trials](../slow-leader.md#what-is-left).

**Found by** the design of those trials.

**How it shows.** The leader's links carry 160 kB/s, the others' 260, and the log needs 200. Commits get later and later, and nobody objects.

**Cause.** A follower objects only if its links carry three times what the leader delivers. With no margin, a load that fills every link would move the lead round for ever.

**Tried.** A trial was given 0.8 s in place of a third of one, which is a margin of 1.25. The leader above then gave way. Equal links that were too narrow caused no election in two minutes, with three voters or five, and 32 seeds of `TestSlowSeeds` passed.
But a real leader also feeds nodes, and most of the margin goes to that. So the commit "fitness: give a trial longer if the leader sends little else" has the leader report all that it sends, and gives the longer time only in proportion.

Both were run on real processes in three regions, under steady writes for 75 s, with each voter's uplink limited to a share of what the leader had been sending. Each cell has one figure for each run.

| Uplinks | As it is | 0.8 s | In proportion |
|---|---|---|---|
| All at 70%: new leaders, none of which could help | 0, 0 | 2, 2 | 1, 1, 0 |
| All at 40%: the same | 1, 0, 0, 0 | 1 | Not run |
| The leader's at 70% and the others' at 130%: new leaders | 1, 2, 1, 1 | 2 | 1, 1, 1 |
| The same: checks refused | 84, 20, 82 and 86% | 13% | 82, 33 and 9% |

Both break the promise that a load which slows all alike causes no election. And on real processes the present rule already replaced that leader, so neither showed a gain beyond the spread of the runs. The second also fails the test below.
The commit "fitness: give every trial a third of a second again" took it out.

Two things in those runs were not traced. One run of the present rule had an election at 40%. And a new leader with only 30% to spare often did not work off the backlog while the writes went on, since [nothing makes the log take fewer writes for its links](../slow-leader.md#what-is-left).

**Tests.** `TestALeaderThatCannotCarryTheLoadGivesWayToOneThatCan` is expected to fail. So is `TestASuccessorWithLittleToSpareWorksOffItsBacklog`, whose links have a tenth to spare.
There two voters trail by 12 s and 7 s, half a minute after a cut of the leader that lasted 12 s. Without the cut they trail by 0.3 s.

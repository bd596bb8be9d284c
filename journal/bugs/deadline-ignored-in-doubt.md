# A write's deadline did not hold while the log's time was in doubt or stood still

State: fixed. It was a known issue.

**Found by** a reader (a model) of the argument for [late writes](abandoned-write-lands-late.md).

**How it showed.** In a simulation, a voter's clock was stepped by an hour either way, or set back 3 s. A write and a deletion that reached the log 110 ms after their deadlines were saved in all six cases.

**Causes.** The node left the deadline out in a doubt, since revocations must go on. A time that stands still never reaches a limit. A proposal that reads lost its limit too, since the leader took any limit on it for an expiry. And the node kept its estimate of the log's time for 4.7 s after that had gone back.

**Fix.** A deadline is a length of time, so it needs no right clock.

- In a doubt, the node adds what is left to the time of its head.
- The leader already knows each snapshot's age by its monotonic clock. It rejects a proposal whose limit would have passed, had the time never stood still since that snapshot. It also rejects a limit from before the doubt began, since its machine may have been paused with its clocks. It moves the horizon, so that the refusal holds for later copies.
- From format 7, a proposal can say that its limit is only a deadline.

To refuse all but deletions in a doubt was rejected, since a ban is an addition.

**Cost.** In a doubt, a write with a short deadline may need a second attempt, since its time counts from its snapshot. A refusal also rejects other proposals of that snapshot or older, which are tried again, or are reported as unconfirmed if they had been sent twice. Below format 7, a deletion by filter with a deadline of under 5 s fails in a doubt, and one with a longer deadline can still be late.

**A new leader** knew only for how long it had led itself. An independent tester (a model) set the clocks back 3 s and stopped the leader, and the next saved a grant 2.3 s after its deadline. Every voter now notes where three batches bore one time. A new leader rejects the limits from until then, or all earlier ones if its own clock is behind the log. `TestANewLeaderTrustsNoLimitFromWhileTheTimeStoodStill` shows that.
To reject every earlier limit at each election would cost each write in flight a trip, and leave those that had been sent twice unconfirmed.

**What is left.** A step back of up to about a second on an idle log, or one that falls wholly in the time between two leaders, leaves no such sign. If the leader changes, a write can then be late by that step. A write that is prepared in the 250 ms between a step back and the node's next probe can be late by up to that long.

## The Go client

The manual said that a try is refused a minute after it was sent. That limit is in the log's time, so it never came while the time stood still. Two other things limited a try. The node refused it 30 s after its sending, by the clock that the client had read from that node. And the log refused a proposal whose snapshot was a minute old.
Behind a balancer that chooses a node for each call, the first does not work, so nothing limited the way to the node.

Each try has a deadline of at most 30 s, which now holds all the way. In a doubt, a node refuses a try that has the client's limit and another node's clock. Just after a time that stood still has resumed, such a try is again judged by the log's time alone.

**Tests.** `TestAWriteWithADeadlineIsNotLateWhateverTheVotersClockDoes`, `TestWhileTheTimeIsInDoubtATryOfUnknownAgeIsRefused`, `TestALimitPassesWhileTheLogsTimeStandsStill` and `TestALimitFromBeforeADoubtIsNotTrusted`.

# A leader whose majority needs a slow disk did not give way

State: fixed.

**Found by** an independent tester (a model), trying to break [the handover beside a hung voter](can-stop-hands-lead-to-cut-voter.md).

**How it showed.** Of five voters, one was down, one's syncs took 5 s, and the leader's link to a third was cut. Writes and checks failed everywhere, though another voter reached a quick majority.
The leader could then [demote](handover-demotes-first.md) the voter beyond the cut.

**Cause.** Under 10 s, a disk counts as hung only beside a quicker majority, and the leader reached none.

**Fix.** Each voter reports whether it and a majority that it reaches sync within 0.75 s. A leader whose quickest majority has taken over 1.5 s for a second hands over to such a voter.
The gap between the two limits, and the second, keep disks that are all slow from passing the lead around.

**Cost.** One more field in a report. A voter of de224f49 does not send it, and is not chosen.

**Tests.** `TestALeaderWhoseMajorityNeedsASlowDiskGivesWay` failed before the fix. `TestALeaderStaysThroughStallsOfEveryMajority` guards the other side, and passes without it.

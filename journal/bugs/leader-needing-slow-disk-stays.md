# A leader whose majority needs a slow disk does not give way

State: open. No fix has been tried yet.

**Found by** an independent tester (a model), trying to break [the handover beside a hung voter](can-stop-hands-lead-to-cut-voter.md).

**How it shows.** Of five voters, one is down, one's syncs take 5 s, and the leader's link to a third is cut. Writes and checks fail everywhere, though another voter reaches a quick majority. The leader may then demote the voter beyond the cut.

**Cause.** Under 10 s, a disk counts as hung only beside a quicker majority, and the leader reaches none.

**Test.** `TestALeaderWhoseMajorityNeedsASlowDiskGivesWay` is expected to fail.

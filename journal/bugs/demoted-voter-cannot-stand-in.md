# Two sound zones of three wait, because one is demoted

State: open.

**Found by** the comparison of designs in [the decision on demotion](../demotion.md). An independent tester (a model), working on the log, showed it on real processes.

**How it shows.** Zone C is cut off for 45 s, zone B is lost, and C returns. Every check and write is refused until a voter is started under B's name. 0388a78 resumes in 0.5 s.

**Cause.** C has been demoted, and only a leader can give it its vote back.

## Why no fix is possible

If A and C could go on, then A could restart with an old disk beside B, which was only cut off, and those two would see just what they see after an ordinary restart. So [no rule allows both](../demotion.md#no-rule-has-both).
The argument was read again for ways round it. Letting C stand in only beside the last leader would have that voter's restart wait instead. Letting A's word lapse after some time would rest safety on clocks. Demoting only on request would leave every unplanned restart in a long outage to an override.
Without demotion, 4 cases of three voters and 38 of five would wait, in place of 1 and 2.

[Watermarks](../watermark.md#why-demotion-stays) let most restarts do without demotion, so deleting it was weighed again. It stays, since restarts that lose the watermark are likelier than this.

**Test.** `TestADemotedVoterThatWasOnlyCutOffStandsInForALostOne` is expected to fail.

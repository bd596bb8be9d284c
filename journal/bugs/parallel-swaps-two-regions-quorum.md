# Two swaps at once made two of five regions a quorum

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** Two voters, one of them the leader, were moved within their regions side by side. A ban was acknowledged by those two regions alone, and was lost with them.

**Cause.** A leader that is being replaced hands over before it leaves, which takes 3 s. Meanwhile it gave the next learner a vote. That made seven voters, and four were in two regions.

**Fix.** No learner gets a vote while any voter is being replaced.

**Cost.** The second swap waits for the first.

**Test.** `TestTwoSwapsAtOnceNeverGiveTwoRegionsAQuorum` fails without the fix.

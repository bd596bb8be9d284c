# The steps of a restore did not say which clients must restart

State: fixed in the manual. The refusal itself is meant.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** A backup was restored twice at one address, as after a wrong `--until`. A running proxy followed the first restore, and refused the second.

**Cause.** Neither cluster was restored from the other, so the second [looks like a stray](proxy-moves-back-behind-balancer.md). The error said to restart the proxy, but the steps of a restore did not.

**Fix.** They now do.

**Test.** `TestAGroupDoesNotFollowAStrayOfAnUnrelatedCluster` shows the refusal. No test covers the wording.

[Declared succession](../succession.md) has since replaced this code, and renamed its tests.

# A rollback deleted the only ready node of every zone

State: fixed.

Found by an independent tester (a model), working on the chart.

**How it showed.** In the later half of a rollout each zone's pod 1 was ready and its pod 0 was starting. `helm rollback`, or a second upgrade, then deleted all three pods 1 at once.

**Cause.** The nodes' StatefulSets had `podManagementPolicy: Parallel`. The controller then deletes the highest outdated pod without looking at the lower ones, and heeds no disruption budget.

**Fix.** The policy is `OrderedReady`, under which the controller deletes nothing until every pod is available. The field cannot be changed, so the chart refuses to upgrade a set that has the old policy, and prints the command that deletes the sets without their pods. [Safe rollbacks](../rollbacks.md) has the options.

**Cost.** A zone's pods start one after another, 35 s apart, and so do new replicas. A pod that never becomes ready must be deleted by hand after a rollback. A missing node blocks its zone's scaling.

**Test.** `TestAStoredManifestIsSafeToRollBackTo` fails with the old chart. `TestRollbacksKeepEveryZoneReady` shows it on an API server, by hand, with both of Helm's ways to apply. The script passes.

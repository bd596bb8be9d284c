# Under the chart, a restore and the pods that it needed waited for each other

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools, with real processes and the rendered chart. The StatefulSet controller was played by its rule.

**How it showed.** With six nodes, a restore that began before every pod had started never ended. Nor could one go on after its pods had been made again.

**Cause.** The fix of [rollbacks](rollback-in-rollout-stops-every-node.md) made a zone's pods start in order, each once the last is ready. The readiness probe failed during a restore.

**Fix.** The probe asks for the import service, which differs only in that it ignores a restore.

**Cost.** During a restore, the Service sends calls to nodes that refuse them. Before, it had no endpoints.

**Test.** `TestAllElseIsRefusedUntilARestoreIsWhole` calls the chart's path on a node that is being restored. The tester's script passes in both forms.

# A rollback failed, or dropped all the replicas

State: fixed, except across a switch to or from autoscaling.

Found by an independent tester (a model), working on the chart.

**How it showed.** After the autoscaler had grown each zone to six pods, `helm rollback` met a conflict. With `--force-conflicts`, or a client-side apply, it shrank the zones to two.

**Cause.** The chart wrote the number that it found into the manifest. A rollback renders nothing, and applies the stored manifest with its old number.

**Fix.** With an autoscaler the manifest has no number. Dropping the field from a running set would reset it to one, so the revision that turns autoscaling on still states the zone's size, as does one that adopts running pods. Later revisions drop it once that is safe. [Safe rollbacks](../rollbacks.md) has the cases.

**Cost.** A new autoscaled zone has one pod until the autoscaler first looks, about 15 s later. A rollback across the switch between a fixed and an autoscaled size still changes the size, one pod at a time. A release that was switched with a client-side apply keeps a number in every manifest.

**Test.** The same two tests as for [the rollback in a rollout](rollback-in-rollout-stops-every-node.md). The script passes in its three forms.

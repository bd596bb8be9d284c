# Safe rollbacks of the chart

## The problem

A tester showed that `helm rollback` could [delete every zone's only ready node](bugs/rollback-in-rollout-stops-every-node.md), and [undo the autoscaler's work](bugs/rollback-undoes-autoscaling.md). A rollback renders nothing: it applies an old manifest. So no `lookup` and no check in a template can guard it, and every manifest must be safe to apply at any later time.

## Which pod may go

| Option | Verdict |
|---|---|
| The hook waits for the other pods | The pod is already deleted then, and has left the Service |
| An admission policy that refuses the deletion | It is cluster-wide, needs an administrator, and judges by a status that lags |
| `OnDelete`, as for the voters | An upgrade would no longer restart the nodes, which the manual promises |
| `maxUnavailable` | It is behind a feature gate in 1.31 to 1.34 |
| **`OrderedReady`** | Chosen. The controller waits for every pod before it deletes any |

We feared that `OrderedReady` would never start a wide cell, since the first node would wait for peers that wait for it. We started three zones of four nodes one ordinal at a time, as processes. Each was ready within 2 s when new or killed, and within 6 s without its saved skeleton. The data was small, and no test holds this.

## How many pods

A manifest without `replicas` leaves the autoscaler alone. But removing the field from a running set resets it to one, unless another manager owns it and Helm applies on the server.

| The zone | The manifest states |
|---|---|
| Has a fixed size | That size |
| Is new, or its last manifest stated none | Nothing |
| Was scaled since the last manifest, which was applied on the server | Nothing |
| Has pods and no set, after the step of the upgrade | The number of its pods |
| Is any other | Its present size |

A second set for the replicas would avoid the switch, but an autoscaler cannot take a set to zero, and a rollout would take one pod from each set at once.
What is left is a rollback across the switch, which docs/kubernetes.md describes.

# Replicas that come and go, and the chart

## The problem

Nothing could scale a region without a person. A node that was given no cell widened one, and so split data that fitted on one node. A node that an autoscaler had stopped stayed a member, and status failed until somebody ran `pemba leave`.
The Kubernetes manifests had a fixed list of nodes, had never met an API server, and waited 5 s between pods though DNS remembers an address for 30.

## Which cell

| Option | Verdict |
|---|---|
| Always a cell of its own | In a region of wide cells, one node would try to copy 128 nodes' data |
| Compare the data's size with the node's memory | A guess, whose outcome would change as the data grew |
| **A cell of its own, unless the region has a wide cell** | Chosen. The operator has already said whether one node holds the data |

A node that the config file lists keeps the old rule, since the file describes the region's shape.

Two faults showed once an ordinary gRPC client was pointed at a replica. The replica called itself healthy before it had any slot, so it passed a third of the checks back to the nodes that it was to relieve. And after it had left, it took checks until the moment that it stopped.
`TestAnOrdinaryClientNoticesNoReplicaComeOrGo` holds both.

## Telling a scale-in from a restart

Kubernetes runs the same hook and sends the same signal for a rollout, a drain and a scale-in.

| Option | Verdict |
|---|---|
| Replicas in a Deployment, where every deletion is a departure | No question to ask, but every rollout copies all the data again, and pods have no names for the certificate |
| An operator that removes members | It would also clean up after a hook that never ran, but it is a second program to ship and to keep running |
| Remove a replica that stays silent | It infers a scale-in from a fault |
| **The hook reads its StatefulSet's scale** | Chosen. It is one request, with a role that allows nothing else |

Scaling to zero is how people stop a zone, so listed nodes stay members then. Any error leaves the node a member too.

Volumes are kept after a scale-in, because the pod is killed at the end of its grace even if it has the zone's last copy. So a returning replica has an old disk, and `--rejoin` lets it join with that, as a node that was given up for dead does. Emptying the disk would have needed an argument that no other node lacks its rows.

One StatefulSet holds a zone's nodes and its replicas. With two, a rollout would take one pod from each at once.

## DNS

A disruption budget ignores `minReadySeconds`, so that alone would leave drains exposed. Delaying readiness would cover them, but would add 30 s to every cold start. So the *deleted* pod goes on working for 35 s.
The sidecar dials the Service, whose address never changes.

## What was run

`TestTheChartOnAnAPIServer` uses etcd, the API server and the controllers of Kubernetes 1.34.3, and Helm 4.2. A stand-in for the kubelet runs the rendered commands and hooks as processes, with ports and folders in place of host names and mounts.
It scales three zones between two and four nodes, rolls out an image, and evicts three voters and two nodes at once. In one run of 509 s, 17,199 writes through the sidecar and 17,797 through the Service were each checked by their token. None failed or was wrong, and no process stopped within 30 s of its neighbour's start.

Its first run found a fault. The chart kept the autoscaler's count, but cut it to the new maximum, and Helm 4 refuses to change a field that another manager owns. The chart now leaves the bounds to the autoscaler.

By hand, the chart took over the old manifests' objects on that server, and its pods passed the `restricted` level of pod security. **No pod has run**, and the autoscaler had no metrics, so only its bounds moved it.

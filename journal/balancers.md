# Stopping behind a balancer

Behind HAProxy, 1,369 of 21,012 checks failed in a rolling restart, and afterwards all eight clients were on one node for good.

A node now fails its health check for 2 s before it stops. It sends GOAWAY only after that: sent at once, it would make clients connect again while the balancer still
chose this node. Ctrl-C skips the wait.

| The shipped config, eight clients that never retry | With the notice | Without |
|---|---|---|
| As it is | No failure in five runs | No failure in three |
| With `retries 0` | No failure in five runs | Failures in all three |

We had expected the first row to fail without the notice. It does not, because HAProxy tries another node when a connection is refused. Kubernetes' Services and cloud
balancers do not, so the test runs both rows.

Connections end after 2.5 to 5 minutes. SpiceDB uses 30 s, but then a quiet application pays for a handshake on most calls. Open streams are never cut.
In 310 s at 3,000 checks/s, so that every connection aged, grpc-go, the Go client and the lean client on one connection each failed no call.

## A node that fails without stopping

Clients stayed on a node that was cut off or frozen until their connections aged out, so all their checks failed for up to five minutes.

HAProxy's `on-marked-down shutdown-sessions` cures both, but it also cuts every call of a stopping node a second into its notice. The two cases had to be told apart.

| Option | Verdict |
|---|---|
| A short `timeout server`, with a ping each second on every connection | Packets and wake-ups for thousands of idle connections |
| `/healthz` gives 404 while stopping, for `disable-on-404` | Changes a documented status |
| **`http-check expect error-status L7OKC`** | Any answer but 200 only stops new connections. No answer marks the node down, and closes its sessions. It needs nothing from the node |

That left one hole: after its notice a node closed its port, so the balancer took it for dead while it was finishing calls. A node that has given
notice now keeps answering HTTP/1.1 until its calls have ended, and closes new connections of HTTP/2 as they greet it.

A node that is alive but cut off sends GOAWAY itself, which also works behind balancers that never close anything. It repeats that each second, because a slow balancer sends the client back.
Only connections that have shown a key get it: a client that reconnects eagerly and makes no call would otherwise cost a handshake a second for as long as the outage lasted.

## Traces

Sending a traced check down the ordinary path would have been simplest, but OpenTelemetry's default is to sample everything, so turning traces on would have taken
every check off the fast path. A check has no child spans, so its span is made afterwards, from the times that the meter already has. With no collector the cost is one comparison.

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

## Traces

Sending a traced check down the ordinary path would have been simplest, but OpenTelemetry's default is to sample everything, so turning traces on would have taken
every check off the fast path. A check has no child spans, so its span is made afterwards, from the times that the meter already has. With no collector the cost is one comparison.

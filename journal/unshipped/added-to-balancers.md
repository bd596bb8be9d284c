# Additions to journal/balancers.md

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


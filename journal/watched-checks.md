# Watched checks

## The problem

An application that rechecked 50,000 open sessions itself spent a whole core of Node.js, took up to 1.2 s, and missed a grant that expired. Watch streams relationships, from which no client can tell whose access has changed.

## Options

| Option | Verdict |
|---|---|
| Stream flattened permissions, as AuthZed's Materialize does | Rejected by arithmetic. It would emit 680,000 rows a second at our peak, and cannot express wildcards, conditions or expiry |
| Record what each check has read, and recheck it only when that changes | Not built. The skeleton answers without saying what it read, so this needs a second evaluator. Absence, expiry, imports and schemas each need a rule, and a forgotten rule would allow for ever |
| Make every check again twice a second, and send the differences | Chosen. It knows no cause of change, so it cannot forget one |

The price is that an idle cluster pays as much as a busy one. A round could be skipped when nothing has been written and nothing can expire, but a snapshot does not say when the last write was, and a cluster that is worth watching is seldom idle.

## What a checkpoint means

A round makes all checks at one snapshot, and its checkpoint follows its changes. A check that fails for a passing reason, such as an owner that is down, is not reported as an error, since the state at a checkpoint must equal the reference's.
That round has no checkpoint, but still sends the other changes, so that a revocation does not wait. After 5 s of such rounds the stream ends.

A checkpoint cannot prove that its reader is not far behind. We considered adding the snapshot's time, but a client would have to compare clocks. The Go client instead reads its stream on a goroutine of its own, and keeps only each check's newest answer.

There are two methods because HTTP/1.1 is not reliably two-way, and because the proxy can try a call with one request on another node.

## The quota

Charging each round's checks with the ordinary refusal would end a stream whenever the key's other calls had used its rate. So the charge is never refused. What is limited is the number that a key watches on a node, to its rate.

## Figures

One run, on four cores of a crowded machine: two nodes, a proxy and the Go client, with TLS and 112,000 relationships. Each check passed through a folder and two groups.

| Watched checks | All first answers | From a write's acknowledgement to the change: median, and worst | Node's processor |
|---|---|---|---|
| 10 | 1.5 ms | 399 and 486 ms, of 10 | |
| 100,000 | 0.8 s, or 2.8 s over HTTP | 372 and 559 ms, of 40 | 0.4 cores |

Beside the 100,000, a thousand ordinary checks a second on the same node had a p99 of 3.6 ms, against 4.4 ms without them. Nothing was measured in a wide cell, where a round needs the network.

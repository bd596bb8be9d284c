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

## Slow checks, and requests that wait

Testers showed that one goroutine for a stream's rounds, and one for its requests, let a revocation wait for up to 92 s while checkpoints kept coming ([1](bugs/added-checks-wait-unwatched.md), [2](bugs/busy-watcher-takes-one-add-a-round.md), [3](bugs/watched-revocation-waits-for-round.md)).

Two promises pull against each other. A change must be sent within a second, and a checkpoint is exact at one snapshot. Once a change at a later snapshot has been sent, a slow round at an earlier one can have no checkpoint.
So if the costly checks take over a second, and other answers change more often than that, no checkpoint can cover them all. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Let a checkpoint mean "right at this snapshot or a later one" | Rejected. It weakens a promise, and a stream's last token could be older than a revocation that it had reported |
| End the stream | Rejected as the only remedy. One costly check would close every editor on its stream every 5 s |
| Send the change, make the slow checks afresh, and after 4 s give the unfinished ones an error | Chosen. An error is no answer, so the checkpoint stays exact, and only the costly checks fail closed |

A check that waits for a peer gets no such error. Its node may be at fault, so the stream ends, and the client tries another. Costly checks wait too, so they are blamed only after [a second of work](bugs/waiting-check-called-costly.md).

A check is slow if a *hurried* try fails: one of over 4,096 steps or 250 µs, or one that waits for 100 ms. Every slow check is hurried again before it is made in full, so no verdict outlives its cause.

"Every check sent before a checkpoint" cannot be taken to the letter: with fully consistent adds every 20 ms, some request is always waiting for the leader. So a checkpoint waits for the requests that had arrived when it fell due, and the clients time each check's first answer themselves.

| 95,000 checks with a small condition, on four cores of a crowded machine, one run each | A round |
|---|---|
| Before, as the tester measured it | 2 s |
| Four steps side by side | 1.4 s |
| With work set aside for each check's conditions | 0.2 s |

Plain checks cost more than before: 100,000 of them took 0.27, 0.28 and 0.27 of a core, against 0.24, 0.24 and 0.23, run alternately. We did not profile that, but each step now copies its requests.
Beside 218 costly checks that took 2.2 s together, 20 changes in 10 s were each reported within 0.2 s. Checkpoints came at most 4.0 s apart, and costly checks got the error 322 times.

We had guessed that the round was bound by one core. Most of its time went into a goroutine and a turn at the governor for nearly every check, since a batch's conditions share one small allowance.
Another wrong step was to answer a large add with no checkpoint. The first checkpoint then needed two passes, and the client gave up.

## The quota

Charging each round's checks with the ordinary refusal would end a stream whenever the key's other calls had used its rate. So the charge is never refused. What is limited is the number that a key watches on a node, to its rate.

## Figures

One run, on four cores of a crowded machine: two nodes, a proxy and the Go client, with TLS and 112,000 relationships. Each check passed through a folder and two groups.

| Watched checks | All first answers | From a write's acknowledgement to the change: median, and worst | Node's processor |
|---|---|---|---|
| 10 | 1.5 ms | 399 and 486 ms, of 10 | |
| 100,000 | 0.8 s, or 2.8 s over HTTP | 372 and 559 ms, of 40 | 0.4 cores |

Beside the 100,000, a thousand ordinary checks a second on the same node had a p99 of 3.6 ms, against 4.4 ms without them. Nothing was measured in a wide cell, where a round needs the network.

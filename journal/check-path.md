# A check's way through a node: garbage, the tick and hand-overs

## The problem

Half of the peak's slow checks waited for a node's collector, and a check's own way made a fifth of the garbage. `new-enemy` was the slowest class, at 13 to 15 ms.
A check took 5.4 µs against a limit of 1.6, and 2.4 of those were outside the evaluator.

Every run below is `region.sh small`, on four cores of a machine whose load was 35 to 400. In one run `STALLS=1` blamed 89% of the slow checks on other processes.
**So none of these runs shows whether any class holds 10 ms.** Counts, shares of one profile and alternate runs are what can be trusted.

## Garbage

| Source | Share of a node's garbage | Now |
|---|---|---|
| The copy of a stream's message | 13.5% | Pooled, even if some of its checks wait |
| A message that comes in several frames | 7% | Gathered in pooled memory, and charged whole from its first byte |
| The copy of a unary request | 3.5% | The port only lends it. Checks, writes and the proxy copy it into pooled memory |
| A timeout header, a ping, a window update, a token, a buffer of replies, a sleep, a yield | One allocation each | None |

A message [used to be reused](peak-stalls.md#the-changes) only if all its checks were answered at once. But a message of 100 checks often has one that takes a round.
We listed what can outlive a check's outcome, and found four things. Each now makes its own copy, and all four are rare.

| What outlives the check | What a reused name would do |
|---|---|
| A probe's flight, whose hedge or disk read may come later | It would look up another subject, and **cache that answer under the right subject's ID** |
| A stream's check that has a goroutine, when the stream ends | The same |
| The router's hedge | It would send a garbled check |
| The router's audition of a slow node | The same |

Builds with invariants overwrite each message when it is released, and the port's read buffers after each read. That at once failed a test whose handler had kept its message.
`TestChecksMakeNoGarbage` reads Go's memory profile, and names any line that the port's goroutines allocate from for each call, message or read. It found the pings, the window updates and the poller's closure, which no profile had shown.

**What failed.** We first cut replies into messages of 2 KiB, so that a stream's own buffer would always do. Two tests expect one message for a batch, and a pool is simpler, so the buffer is pooled.

**What is left.** A hand-over makes an estimated 4 KB, in CBOR, protobuf and contexts. A write's idempotency key is a new string. The Go client makes about 25 B for each check, mostly in grpc-go.

## The tick

Go polls the network only when a processor has nothing to run, or from its monitor every 10 to 20 ms. The sweeper stays runnable, so on one thread it hid the tick, the sockets and the pipe that a yield waits on.

| Design | Outcome |
|---|---|
| A deadline on the wait, since Go checks its timers at every switch | The port wakes, but the log's sockets and the peers' stay hidden. Go also runs a timer's goroutine first, so the port and the log, yielding in turn, let no other goroutine run in 44 of 50 yields |
| **The deadline, and when it passes, a forced poll and `Gosched`** | Built, as `pause.Limit`. Go polls when it restarts the world, and `ReadMemStats` does that in 2 µs on one processor |
| The same with more processors | Not built. An idle processor polls anyway, and each new timer would wake it |
| Put the mesh's sockets in the port's own epoll set | Not built. The other designs do not touch the mesh |

With `GOGC=3`, each node collected twice a second, at 100,000 checks and 4,000 writes a second. These are alternate runs of 15 s, in ms, and all were verified.

| | p99 | p99.9 | `new-enemy`'s p99 |
|---|---|---|---|
| No limit | 16.3, 14.7, 20.6 | 28, 22, 55 | 27, 38, 24 |
| `pause.Limit` | 10.9, 13.1, 13.4 | 21, 20, 20 | 14, 22, 13 |

Two earlier sets, on a busier machine, were mostly noise, and one run in each collapsed, with its generator far behind and on less CPU than usual (once with no limit, and once with the version below). The deadline alone had a p99 of 11.6 to 16.9 there, and `new-enemy` 18 to 41.
A version that forced a poll only at every second miss, and did not call `Gosched`, gave `new-enemy` 59 and 60. We did not find out whether that was the design or the machine.
Marking still takes the thread for milliseconds at a time, and no timer helps with that.

## Hand-overs

Reading the code showed two ways to a long wait. Both were then shown on the simulated clock.

| Case | Before | Now |
|---|---|---|
| The record is 35 ms late in the whole region | Each peer refused after 1 ms, and the node waited out its own lag of 300 ms | The peer waits up to 40 ms for it |
| The first peer is stalled | 51 ms | Under 10 ms, since the next peer is asked after 3 |

Both could multiply the load of a region that is far behind or overloaded. So only 32 calls wait long at a peer, a peer that lags itself does not wait long, and a node hedges 200 calls a second at most.
The messages are unchanged. A node that has reached the token meanwhile stops waiting for its peers.

With ordinary clients, and one of two nodes lagging, hand-overs still took about a tenth of the nodes' time, which by the scenario's rates is over 100 µs each. Sending a slice's hand-overs in one frame, with no goroutines, is the next step. It needs a new protocol.

## Processor time

| Change | By itself |
|---|---|
| The hang-up poll and a yield make raw system calls | An ordinary call wakes Go's monitor, which then polls every 20 µs. The monitor fell from 4.0% of a node to 0.6%, and its sleeps from 1,055 a second to 304 |
| One name is hashed under both keys at once, with AVX-512 | `BenchmarkOf`: 74, 85 and 55 ns, against 90, 122 and 111. IDs are the same, and a test compares them with the library's |
| A lone token is not split, and is decoded by a table | From 17% of `BenchmarkStreamChecks` to about 10% |
| A batch sets its checks in place | Not timed alone |

With the last three, that benchmark's medians were 980, 1,065 and 1,035 ns a check, against 1,270, 1,217 and 1,150.

Then, at 80,000 checks a second on each node, the evaluator had 39% of a node, and finding lists 6%. Parsing, admitting, hashing and answering had about 10%, the port's sends and reads 5%, and the scheduler 4%.
**So a check does not yet take 3 µs**, and most of what is left is the evaluator's. We left the finding of lists alone, since two thirds of it is waiting for prefetches.

Single calls from grpc-go with TLS, on 16 connections, gave a flat profile: system calls 20%, headers 13%, scanning and admitting 12%, replying 7% and TLS 6%. The generator could not keep its rate on three cores, so we have no figure for a call.
Nothing there was worth a special case, once the garbage was gone.

## The hardware clock

[One reading for each slice](bugs/stopped-node-clock.md#the-hardware-clock) may cost 115 µs in an ordinary virtual machine. We looked for a cheaper proof that is as strong, and found none.

| Idea | Why it is weaker |
|---|---|
| One reading for each tick | A later slice reads calls that arrived after it |
| No reading for a stream whose client sends its own clock | A client on the same host is frozen with the node |
| The clock's update interrupt | A call that queued during the freeze may be read before it |

# A batch that spans connections

## The problem

A node that was not saturated spent 49 µs on a check at 20,000 a second, and a throwaway server with one event loop and a tick of 1 ms spent 13. Nearly all of the
difference was waking threads and sending packets. Each connection had its own reader, so a batch was whatever one read brought, which is one call.

[An earlier entry](client-port.md) declined to wait before reading, because the top rate would not move. That is true, and beside the point: a deployed node runs at a third of
its top rate, and the cores that it burns there are the ones that writes and merges need.

## What each change gained

One node on two cores with an empty graph, so the port, the API and a trivial check. A spinning generator on two more sends Poisson arrivals and pings as grpc-go does.
The machine was shared, and the same binary varies by a fifth. Cells are µs of CPU for a call, with the packets for a call in brackets. Runs were 3 s.

| | 16 connections, 20,000/s | 100,000/s | 2,000 connections, 20,000/s | Real grpc-go, 10,000/s | Four callers that wait, calls/s |
|---|---|---|---|---|---|
| Before (`d34ee37`) | 48.6 (3.9) | 11.6 (2.3) | 56.2 (5.3) | 70.6 (3.7) | 20,600 |
| The bandwidth ping held (`2a14dde`) | 43.1, 44.5 (2.0) | 11.4, 12.8 (1.7) | 50.5, 44.6 (2.9) | 56.6, 56.1 (1.9) | 21,400, 18,200 |
| Pooling behind Go's poller | 43.7 (2.0) | 14.8 (1.7) | 52.3 (2.9) | 67.5 (1.9) | 20,300 |
| **Our own poller** (`d67f58e`) | 15.7, 15.2 (1.8) | 5.7, 7.1 (1.3) | 23.6, 26.6 (2.8) | 23.0, 21.3 (1.9) | 25,000, 21,900 |
| And peeking (`875cad6`) | 15.7, 15.4 (1.55) | 6.8, 6.7 (1.2) | It does not peek | | |
| The throwaway, which evaluates nothing | 12.7 (1.8) | 3.8 (1.3) | 21.5 (3.1) | 17.0 (1.9) | 3,750 |

**The ping** halves the packets and saves a tenth of the CPU. We hold its answer by bytes and not by time: until 16 KiB of data have been sent. That needs no timer, and large replies
pass it at once. We feared that a ping held for minutes would spoil grpc-go's estimate of the round trip. It does for a few samples, and the window still grows, which a test shows.
Other clients' bandwidth pings cannot be told from keepalives, and are answered at once.

**Pooling behind Go's poller gained nothing**, although its batches were large. Both ways are in `d67f58e`, and share the queue, the workers and the tick. In one, a goroutine reads each connection and leaves the bytes
for the next tick; to run it on Linux, make `loop.adopt` return false. Go's poller wakes a thread for every packet whether or not anybody waits for it, and that wake-up is the cost. So on Linux a socket leaves Go's
poller once it has shown a key. The pooled way could not be deleted: it is how anonymous clients are paced, and how macOS and the simulation read.

We had expected TLS to be the reason to stay with Go's poller. It is not. `crypto/tls` keeps a partial record when a read times out, so a worker hands it one read's bytes and then a timeout.
In three alternate runs TLS added a median of 0.6 µs to a call at 20,000 a second over 16 connections, and 0.9 at 100,000. Over 2,000 it added 3.0 to 6.1 µs, nearly all of it inside the library, whose state for each connection is then cold.

**Peeking** saves no CPU that we could measure. It removes the bare acknowledgement that Linux sends when two requests are read together, which was a third of the node's packets, and between
virtual machines packets are what runs out. The throwaway collapsed near saturation when it peeked, so only connections that bring under 4 KiB a tick do.

**Replies no longer linger.** They used to wait up to 1.5 ms for others on their connection, on a timer of their own, with a writer's goroutine to wake. A late reply now leaves with the next tick, or at once if there are none.
We did not measure that alone, since on one node no reply is late.

## When to tick

The throwaway ticks whenever a round has two calls, and four callers that each wait for an answer fall from 20,000 calls a second to 3,750. A threshold on the rate cannot help, since
they and a stream of 20,000 independent calls have the same rate. A threshold on the calls that a tick gathers only moves the victims, from 4 callers to 64.

What differs is whether a tick lowers the rate. So the loop measures the rate for 20 ms, ticks, and stops as soon as the calls fall a fifth short, beyond chance. That takes two or three ticks, and it tries
again after a time that doubles up to 2 s. While ticks hold, it measures again every 2 s, which costs about 3%.

One caller that waits, on a node that others keep busy, does get the tick. Messages on a check stream do not count as calls, since they were gathered already.

## Waiting without a thread

A worker that blocks in `epoll_wait` keeps a thread in a system call, and every ordinary system call wakes the runtime's monitor. So the loop waits in Go's poller, on a second set that holds a
timer and the set of sockets, and makes its own calls raw. Raw calls had made the tail worse before, because a busy reader then never let Go poll. A worker that has been busy for a tick now yields through the poller.

## Slices and turns

A worker reads connections until it has a slice of work, flushes the batch, and writes. Under ticks it calls another worker only when a slice is full or it has had no rest.

| First version | What was wrong | Now |
|---|---|---|
| Keys took turns of one read each | A key with a thousand quiet connections got one call through for each 200 of a flood, and was then shed itself | Turns of equal work |
| A slice was 24 KiB or 64 connections | A compressed stream of checks brings several times the work in a byte, and a costly schema does too | 750 µs, as timed |
| A quiet key's slice went on to a flood's read | Its reply waited for three slices | A read that is likely to be heavy begins its own |
| A slice of over 100 µs called for help | A node that served only streams woke a thread for nothing with each message: 15% of its CPU | Only once the loop uses 0.35 cores |
| Then only going from slice to slice did | On real machines, where a check took 13 µs, one worker was 75% busy with streams while three cores idled, and messages queued behind it | Help is called before the work, by what the connection cost lately |

The last change, with bulk calls of 40 `mesh` checks on three cores, two alternate runs each: the median fell from 0.64 and 0.76 ms to 0.59 and 0.64 at 60,000 checks/s, and from 0.70 and 0.84 to 0.59 and 0.66 at 100,000, for about a tenth more CPU.
The shared machine's own stalls hid any change in p99.

Calling for help only after a whole tick without rest should save wake-ups. In two alternate runs the difference was smaller than the noise, so we kept the lower latency.

## A flood

Flow control cannot shed: the queue moves into the client. So every excess call must be read and refused, and what that costs is taken from the answers. A refusal used to open a call, look at its key and copy its message, and took
about 1.7 µs with the kernel's share. It is now made on the headers, and takes about 0.9, against 5.3 for an answer. One core, a million `quillhouse` tuples, before checks were evaluated in batches, 270,000 offered, one run each:

| Connections | Answered before | After (`2884d93`) |
|---|---|---|
| 4 | 117,000 | 124,000 |
| 64 | 54,000 | 119,000 |

The machine's speed changed by half between runs, so only the second row is a gain that we trust.

A connection's ping cannot see a flood that is spread over thousands, since each has few calls waiting. The loop's queue can, so a read that has waited there for 100 ms is shed too. It must also have waited behind 3,072 calls, or a stall of the process would look the same.

With the faster node, 3,072 calls on a connection were 27 ms, and a stall that long at 450,000 checks/s on four connections began a second of refusals. The bound now follows the connection's limit on open calls, so it is 12,288
on a busy one. That raised the answers under a flood of 400,000/s from 177,000 to 223,000 on four connections and left one connection at 200,000. It costs a longer queue before shedding begins, and 0.1 s more of refusals after the flood.

## HPACK

Our decoder stays. With the library's in its place, `BenchmarkInlineCall` took 0.96, 1.3 and 1.7 µs against 0.87, 0.48 and 0.57, alternately on a noisy machine, and a refusal 0.63, 0.96 and 1.1 against 0.45, 0.53 and 0.32.
The gap has grown, because a field is now validated, and ours does that once as it enters the table. A quarter of what is left is the Huffman code of each call's timeout, which we leave to the library.

## Malformed requests

h2spec failed 20 of 145 cases. It now passes all 146 of its strict run over TLS. In plaintext it fails one: a wrong preface gets HTTP/1.1's 400, because the port serves that too.

Data on a closed stream is an error, unless we reset that stream and the data was on its way. Telling those apart exactly needs memory for closed streams. We keep one number, the highest stream that we have
reset, and ignore data at or below it.

## On a quiet machine

`060236f` beside 0d57b4c, alternately, three runs each, both built without a profile. First the whole node on four cores with an empty graph, against the throwaway on one core. Cells are µs a call, from runs of 2 s.

| Connections, calls/s | Pemba | The throwaway | Ratio of medians |
|---|---|---|---|
| 16, 20,000 | 13.5, 13.8, 13.5 | 10.8, 11.9, 12.3 | 1.1 |
| 16, 100,000 | 6.1, 5.9, 6.2 | 4.3, 4.0, 3.8 | 1.5 |
| 2,000, 20,000 | 26.1, 25.6, 24.5 | 19.1, 20.1, 19.1 | 1.3 |
| 2,000, 100,000 | 17.3, 21.6, 20.5 | 9.0, 9.7, 9.6 | **2.1** |

The last row misses our goal of 2. There the throwaway's one core is saturated and its p99 is 15 to 22 ms, while we use two cores and hold 2.1 to 2.6 ms. Held to one core we take 9.9 µs, with a p99 of 36 to 63 ms.

Then one node on four cores, with 2 million `quillhouse` tuples, four connections, a write for every 100 checks, and runs of 3 s that were not verified:

```sh
TUPLES=2000000 scripts/measure/one-node.sh "--sample 0 --warmup 1s --duration 3s --top --rate 400000"
```

| | 0d57b4c | `060236f` |
|---|---|---|
| Top rate | 300,000, 308,000, 308,000 | 432,000, 443,000, 421,000 |
| Cores used at 100,000 checks/s | 2.5, 2.4, 2.5 | 1.3, 1.1, 1.2 |
| Answered under a flood | 454,000 to 483,000 of 600,000 | 529,000 to 539,000 of 1,200,000 |

**The top rate rose 1.4 times, and the goal was 2.** As expected the loop does little for it, since a saturated reader batches by itself. A check still takes 7.3 µs there, of which the port and the kernel were about a third
in a profile on one core. The search also stops with 3.0 to 3.4 of the four cores in use, so the tail gives way before the CPU does. We have not found out why. That is where to look next.

After the flood, 80 to 246 checks were refused, and p99 was back within a second.

## Bringing it onto 0388a78

The sections above describe the loop as it was built in 3be771b, whose separate commits were lost, so their hashes do not resolve. The port had gained many fixes since. These merged without a conflict, and were wrong:

| What the merge lost | The test that now fails without it |
|---|---|
| The answer to a ping of `ConfirmEnd` was dropped, so every import failed | `TestProtocol`, "an end is confirmed" |
| A connection that was leaving set a read deadline, which the poller never sees | `TestARequestThatMeetsACloseIsAnsweredOrNeverRun` |
| It asked about unacknowledged replies on a descriptor that the poller had closed, and so could close under a reply | `TestAReplyThatTheKernelStillHoldsKeepsItsConnectionOpen` |

No test had failed for the last, because nearly all of the port's tests ran in memory, where goroutines read the sockets. They now run four times: with goroutines and with the poller, each with and without TLS.
The simulated clock cannot wait for the kernel, so those tests give the real epoll pairs of local sockets, which are ready as soon as the other end's system call returns. Only the poller's own wait is left to the tests on the real clock.
The new runs found that two calls of `Stop` at once could wait for each other for ever.

The expected failure `TestACallBehindAFloodIsAnsweredOrRefused` passed 3 runs of 20 with the loop. A connection's wider limit was announced with the next read, and whether a client at its limit caused one was chance.
It is now announced with the slice that earns it.

The check stream came over without the proxy's protocol. Its replies used to leave through one goroutine, which first asked whether the node was fresh, the history the same and the key still good. The old draft asked only as a batch was read.
Now a message leaves from the loop only if all those hold, and otherwise goes to that goroutine. The draft also kept a reply's token for each snapshot, which held that snapshot in memory. It is now kept for each stamp and lineage.

### What it gains by itself

These figures are from a busy machine, whose stalls put p99 at 14 to 60 ms for every program, so only the CPU and the median say anything. One node had three cores and 200,000 `quillhouse` tuples, and no writes.
Each cell has three alternate runs of 2 s, which were not verified. Neither program was built with a profile, and the old one is 2833ce9.

| Load | Thousand checks a CPU-second, before | After | Median in ms, before | After |
|---|---|---|---|---|
| 40,000/s | 35, 35, 37 | 85, 87, 88 | 0.90, 0.80, 0.78 | 1.45, 1.48, 1.41 |
| 120,000/s, which the generator could barely send | 81, 83, 87 | 122, 130, 149 | 5.2, 4.6, 6.6 | 4.8, 4.6, 5.2 |
| 200,000/s in calls of 10 | 153, 147, 140 | 210, 202, 182 | 0.90, 0.80, 0.98 | 1.76, 1.80, 1.91 |
| 60,000/s on streams | 77, 74, 75 | 99, 118, 108 | 2.30, 1.52, 1.60 | 1.64, 0.96, 1.07 |

### Where the median goes, and why a core stays free

A call waits half a tick to be read. It then waits for its whole slice, which is the tick's work: 0.5 ms when the loop uses half a core, and 1 ms when it uses one. That is about the 0.6 and 1.0 ms in the table, and is the price of the batch.

A worker also called for help only after it had read a full slice. So the workers of one tick began 750 µs apart, and the fourth over 2 ms late, while cores idled. On the simulated clock, two calls of 750 µs took 1.5 ms with three workers.
We think that this is why the tail gave way with a core free, but the busy machine could not confirm it. A connection also has only one worker at a time, so four connections use four cores only if each is saturated.

| Under ticks, help is called | Thousand checks a CPU-second at 40,000/s | Median in ms |
|---|---|---|
| After a full slice | 93, 89, 96; later 85, 85, 94 | 1.33, 1.37, 1.33; later 1.48, 1.45, 1.37 |
| Before 200 µs of expected work | 72, 62, 65 | 1.19, 1.33, 1.23 |
| **Before a full slice of it** | Later 85, 87, 88 | Later 1.45, 1.48, 1.41 |

We had guessed that a wake-up for each 200 µs would cost a twentieth. It cost over a quarter, for 0.1 ms.

Lastly, a worker that was held up in a slice that looked light left every socket unwatched, health checks included, where it used to hold up one connection. While there is work, a timer now looks every 10 ms, and calls another worker.

### Callers that wait

grpc-go callers on two cores each waited for an answer from a node on two others, with an empty graph. A figure is the mean of five alternate runs of 0.5 s, on the same busy machine.

| Callers, connections | Calls a second, 0388a78 | With the loop | Median in µs, 0388a78 | With the loop |
|---|---|---|---|---|
| 1, 1 | 5,410, 6,180, 5,970 | 5,510, 6,740, 5,780 | 157, 135, 142 | 151, 108, 122 |
| 4, 4 | 20,300, 17,400, 16,500 | 20,200, 16,900, 16,300 | 159, 153, 172 | 149, 150, 166 |
| 4, 1 | 10,000, 13,800 | 11,900, 15,300 | 302, 240 | 256, 214 |
| 16, 4 | 30,000 | **27,200** | 335 | 337 |
| 64, 4 | 45,100 | **38,800** | 832 | 1,012 |

In the first two rows p99 was worse each time, by 0.15 to 0.75 ms, and we did not find out why. The last two are within the fifth of their rate that ticks may cost callers, which is the likely cause.

### What the review found

A second reader compared the port with every earlier fix to the same files, and followed each reused buffer and descriptor. That found no lost fix, wrong answer or leak, but two gaps in the tests.

- No test that runs a node inside the test process reached the poller, even with a real port. The test cluster's wrapper for crashes hid each socket's descriptor, and the port fell back on goroutines without a word. The tests of overload, imports and the examples now run on the poller, and pass. Those on the simulated network still cannot.
- Nothing tested that a stream withholds a late answer once its key is removed. `TestAStreamSendsNoLateAnswerToAKeyThatWasRemovedMeanwhile` does.

The wrapper for raw system calls hides descriptors too. Only the mesh uses it, and nothing there asks for one.

[A later entry](one-tick.md) takes up the callers that wait, and the tail.

## Timed by itself

2833ce9 against 0e74893, one node on four cores. [The port](port.md#method) gives the method. No check failed, and no verified answer was wrong.

| Load | Build | Checks a CPU-second | p99, ms | Median, ms |
|---|---|---|---|---|
| `quillhouse`, 200,000/s | Before | 61,254, 59,888, 60,080 | 6.56, 3.59, 5.31 | 0.47 |
| | After | 79,110, 79,202, 72,773 | 4.45, 4.30, 5.47 | 1.7 |
| `quillhouse`, 20,000/s | Before | 14,708, 15,058, 15,006 | 0.90, 0.62, 0.62 | 0.3 |
| | After | 40,170, 40,472, 37,078 | 1.80, 1.84, 1.95 | 1.0 |
| `mesh`, 100,000/s | Before | 29,943, 29,778, 29,376 | 13.12, 5.62, 5.78 | 0.8 |
| | After | 35,126, 36,573, 32,968 | 6.88, 5.78, 7.50 | 2.0 |

The lighter the load, the more the loop saves. Its price is about a millisecond on the median check.

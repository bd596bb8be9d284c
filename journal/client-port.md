# Our own gRPC server

## The problem

The design document's own table shows it: grpc-go doing no work serves 72,000 to 98,000 calls a CPU-second, and far
fewer under random arrivals. That is 10 to 20 µs a call, against about 7 µs to evaluate a check. Whatever the engine did, the transport would
be most of the cost, and the target of half the rate of an idle server would be the ceiling.

## Options

| Option | Verdict |
|---|---|
| grpc-go, tuned: stream workers, fixed windows | Built: the baseline's port, and `pemba bench noop`. Doing nothing, its top rate on 4 cores was 77,000 to 153,000 calls/s over three runs. |
| grpc-go with a fast path in front, as a proxy | Rejected: one connection carries both kinds of call, and shares one header table. |
| **A server on `x/net/http2`'s framer and HPACK** | Built (`2209f8a`). With the same cores and generator it served 199,000 real checks/s, at 5 million tuples. |

The gain comes from what is absent: no goroutine, context or decoded message for a check, and one write for all the replies to one read.
In the profile, frames, headers and system calls come to about 2.7 µs a check at saturation. A batch of calls also falls out of it, which the
scout needs (cache-misses.md). Every other call runs the generated handler, and the inline path declines anything
unusual, so each refusal is written once.

## What it costs

- About 1,100 lines of protocol that are ours to keep right. It is fuzzed, and tested with grpc-go, zed and the Node client. It has already had one bug
  that grpc-go would not: a status sent after half a message showed as INTERNAL.
- At first HTTP/2 carried only gRPC, so under TLS the server preferred HTTP/1.1. That broke every proxy that offers both: see below.
- Requests are decoded with the standard library, not vtprotobuf. That is slower for imports, but vtprotobuf has no limit on nesting,
  and a deeply nested context would overflow the stack.

## Fairness

Go polls the network only when a processor is idle, or every 10 ms. A connection that always has data never parks, so it would starve
other clients and the log. `runtime.Gosched` does not help, because the global queue is served before the poller. A short sleep
rounds up to 1 ms. So a busy connection writes a byte to a pipe and waits for it, which parks it behind every ready socket.

## Frames between nodes

Between virtual machines the tunnel is short of packets, not bytes. One cell of four 4-core machines, 100,000 checks/s, one run each:

| Policy | Packets/s sent by a node | p50 | p99 |
|---|---|---|---|
| A new frame after 400 µs; generator gathers 0.5 ms | 11,000 to 14,400 | 5.5 to 6.1 ms | 22 ms |
| One frame in flight, up to 3 ms; generator gathers 1 ms (`6201fd0`) | 7,600 to 8,200 | 5.3 to 6.7 ms | 15 to 17 ms |
| That, and replies held 500 µs | 6,400 to 7,000 | 5.8 to 6.6 ms | 15 to 17 ms |

The second row changed two things at once, so we cannot say how its gain divides. Holding replies gained nothing there, and on one machine raised p99 from
13 to 22 ms at 160,000 checks/s, so it was dropped without being committed. On the same machines the server that does no work had a p99 of 4.8 ms when
idle, 8.1 ms at 40,000 calls/s and 16 ms at 90,000.

## Holding replies after all

The row above that held every reply lost because it delayed the late ones, which are the tail. But a burst of 57 checks on a node of a
6-wide cell still caused about 12 packets of replies, one for each frame from a peer. So now only early replies wait (`db2c2ff`).

2 million checks/s, five regions with different machines, 12 s each, in this order. The columns are the region of six 6-core machines and that of eight 4-core ones.

| Gap between frames to a peer | A reply waits | Packets/s from a node | To a generator | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 800 µs | Never | 33,200; 19,000 | 23,100; 17,500 | 4.5; 3.9 | 11; 12 |
| 800 µs | 1 ms, until 3 ms old | 28,900; 17,300 | 16,400; 13,200 | 4.4; 4.1 | 10; 10 |
| 800 µs | 2 ms, until 4.5 ms old | 26,800; 15,100 | 10,500; 9,900 | 4.8; 4.9 | 10; 12 |
| 400 µs | The same | 34,200; 18,600 | 10,900; 9,400 | 4.8; 4.8 | 11; 12 |
| 1,300 µs | The same | 22,100; 13,000 | 11,100; 9,500 | 4.7; 4.6 | 11; 9.4 |

Packets fall by a third, the median rises by up to 1 ms, and **the change in p99 is within the noise**. We had expected a shorter gap to cut the
tail, since a check can wait for it twice. It did not. We took 1 ms, and 1.5 ms until 4 ms old, for the packets.

## How much a library could do

An outside test listed six departures from RFC 9113 and gRPC, and a proxy that offered both protocols got no gRPC at all. Preferring `h2` means
that browsers, curl and Prometheus arrive over HTTP/2 too, so the port needed a bridge to `http.Handler` in any case. With that, `grpc.Server.ServeHTTP` could
take every call that is not inline, and our decoding, metadata and statuses could go: about 350 lines.

| Ordinary calls served by | CPU for an echo, with a grpc-go client in the same process, three runs |
|---|---|
| **Our `stream`** | 52, 57, 55 µs |
| `grpc.Server.ServeHTTP`, over the bridge | 104, 100, 101 µs |

Every write is an ordinary call, so 47 µs more is a core at 20,000 writes a second. The library also decodes a message before anything can charge the budget
for it. We had expected it to read a request without bound as well, and that was wrong: both stopped at 2 MiB. The trial was four lines, and was not committed.
Handing a whole connection to `net/http` by its first request is no use, since a proxy mixes health checks and calls on one.

So `net/http`'s handlers run over our streams, and gRPC stays ours. **The port grew, from 2,340 lines to 3,000**, with the bridge, the limit on descriptors and the
decoder below. What went was the guard's second goroutine for each stream, and the periodic sweep of each connection.

## What is left of a check's cost

One node on two cores near saturation, 2 million tuples, 6.1 µs a check: system calls 15%, HPACK 8%, copying the message 3%, reading the clock 3%, the map of calls 2%.
On four cores at 150,000 checks/s a read brings only a few calls, and system calls and waking up are a third. The machine was shared, at a load of 30 to 45.

| Tried | Result | Kept |
|---|---|---|
| Our own HPACK decoder, and the plain DATA frame read in place | `BenchmarkInlineCall`, median of six: 0.87 µs at 4706286, 0.89 with the protocol's fixes, **0.61** | Yes |
| A call's time starts when it is read, which saves a look at the clock and counts its wait in the batch | Not measured alone | Yes |
| Raw `read` and `write`, which skip the scheduler | 13.3 against 13.9 µs a check at 60,000/s, within the noise. At 150,000/s it took 13 to 15 against 11 to 12, and p99 was 18 to 28 ms against 6 to 12 | No |
| Not holding early replies, in a cell three wide on loopback | Nothing could be seen: the load passed 100, and both took 12 to 19 µs, with medians of 8 to 16 ms. They are held for the packets between machines, so that needs machines | Still held |
| Not making the `read` that finds nothing | Not built. Go forgets an edge at the start of each `Read`, so the whole loop would have to run inside one `RawConn.Read`, which TLS does not allow | No |

Each call's `grpc-timeout` differs, and clients add it to HPACK's table. The library then moves its whole table to evict one entry, and edits two maps that only an encoder
uses. Ours is a ring, whose entries remember what their names mean. It is compared with the library's on random and fuzzed blocks.

**The gain is 0.26 µs, about 4% of a saturated check, and whole runs could not resolve it**: the same binary took 6.0 to 8.2 µs from run to run. What those runs
did show is that CPU follows the size of a batch. A check costs 14 µs at 60,000 a second as they come, and 7 µs at 120,000 gathered for 1 ms. The server could wait
before it reads, and so look twice as efficient at middling load. We did not: near its top rate it batches by itself, so that rate would not move, and every check would be later.

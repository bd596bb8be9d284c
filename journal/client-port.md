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
- HTTP/2 carries only gRPC, so under TLS the server prefers HTTP/1.1 when a client offers both.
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

# Tails and floods

## The collector was the whole p99

One node on 4 cores, 10 million tuples, 170,000 checks/s: p99 was 23 ms. Second by second it was 1 to 4 ms, and 32 to 41 ms in every fourth second. Those
seconds held a collection, whose marking took one core for 60 ms.

| Guess | Test | Result |
|---|---|---|
| Write barriers slow the checks | Profile | 0.3% of the time |
| Too few processors while one marks | 6 threads on 4 cores | p99 38 ms at 210,000/s, against 44 |
| A connection is stuck | Execution trace | Connections stayed runnable for 8 to 20 ms at a time, again and again, during marking |

The lists need no scanning. What is marked is mostly Pebble's block cache, which lives on Go's heap without cgo. We could not make that short, so we made it
rare: the heap may grow by 30 s of allocation, and frames and call headers no longer allocate. The same machine then held **240,000 checks/s at a p99 of 5.9 ms**
(one run of 6 s). It costs memory: up to 2 GiB more under load, within the node's budget.

## A flood

| Design | Offered | Answered in time |
|---|---|---|
| Flow control alone: 4,096 calls a connection | 600,000/s in bulk, 4 cores | None, in three runs |
| Refuse once the socket has not been empty for 8 ms (`285a5fc`) | 700,000/s, 4 cores that hold 240,000 | 43,000/s |
| **Refuse once a ping has been out for 8 ms** (`a93251b`) | 350,000/s, 2 cores that hold about 105,000 | 133,000/s |
| The same, over 64 connections | 350,000/s | 74,000/s |

With flow control alone the queue moves into the client, which sends its oldest request first, so each arrives with no time left. An empty socket said nothing
about that queue. A ping does, because its answer waits behind everything that the client has written.

A client that keeps 1,000 calls open and waits for each also has a standing queue, and must not be refused. So refusing starts only at 3,072 calls or 250 ms, and stops after a second
unless that recurs. Our first version stayed in that mode while any call waited 8 ms, which one pause would have made permanent for such a client.

Not shown: a flood from grpc-go clients. At 200,000 calls/s on a busy machine almost nothing was answered in time. Writes from the same process also took 195 ms, so the
generator was probably the one overloaded, but we did not prove it. [A later look](grpc-go-floods.md) did, and found a deadlock too.

## Compactions

A compaction holds a processor for as long as it runs, and up to half of them may. It now works 250 µs and rests 750 µs while the node answers over 2,000 checks/s,
unless level 0 has grown 32 layers deep. One node on 4 cores of a busy machine, 170,000 checks/s straight after loading 10 million tuples, two runs each with the cores swapped:

| Compactions | Seconds in which over 1% failed, of 18 | p99 after a 3 s warm-up | Checks a CPU-second |
|---|---|---|---|
| At full speed | The first 7, in both | Failed | 44,000 and 45,000 |
| Giving way | The first 1 and 2 | 6.4 ms in both | 49,000 and 48,000 |

The cost is that a load's compaction takes about four times as long under traffic, and reads from disk are slower until it ends.

## Still open: `on-disk`

With memory and page cache capped, one node with 100 million tuples answered about 3,000 checks/s, against a target near 80,000. A model at a fifth of the size
(`--memory 45MiB`, page cache free) showed why. A check needed 4.3 lists from disk, because a tenth of the memory does not hold even the groups and upper folders. Each read then cost over 100 µs,
since the store's index did not fit its cache either, and each block that it loaded was garbage for the collector. Tuning will not close a factor of 25. It needs the lists themselves in
a flat file with one read each, and a far denser form for groups with no subgroups, which cost 48 bytes each to say nothing.

## Details that the manual leaves out

- Once no holder of a slot has answered for 4 s, a node refuses the checks that need it within about 1 s. A refusal that took longer has the reason `HOLDERS_UNREACHABLE`.

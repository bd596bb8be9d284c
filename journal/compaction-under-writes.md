# Compaction under steady writes

## The problem

At 20,000 writes/s, compaction took a quarter of a 4-core node. The level below 0 was allowed 24 write buffers, 1.5 GB, so that a load
would be rewritten only once (import.md). But writes fall all over the keys, so each merge of level 0, about 130 MB, rewrote all of it.

## Measurements

A store of 50 million relationships with 700 MB of memory, given 20 minutes' worth of what one node of four gets at that rate:
20,000 rows/s. Times are seconds of one thread, one run each.

| The level below 0 | Applying | Flushing | Compacting | Bytes written for one logged | Compacting the load, a relationship | Tables to read after it |
|---|---|---|---|---|---|---|
| 24 write buffers | 46 | 15 | 131 | 8.0 | 1.01 µs | 2 |
| **4 write buffers** | 45 | 14 | 47 | 4.1 | 1.05 µs | 3 |

We expected the load to pay for the smaller level, and it hardly did: its tables sank through the empty levels by being moved, not rewritten.
A load that comes in several waves does pay: 20 million in 80 imports, with 256 MB of memory, took 1.85 µs a relationship against 1.37.
A read from disk consults one more bloom filter.

## Flushes

A flush held a processor for 0.35 s every 30 s, and did not give way as compactions do, since Pebble's scheduler never sees it.
It now rests as it writes its file. The effect on checks' tails has not been measured.

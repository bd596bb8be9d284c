# Keeping the generator out of the tail

## The problem

At the target, one generator of 4 cores sends 100,000 checks and 1,000 writes a second for five minutes. Its own delay must stay
well under 1 ms at p99, on machines where a packet costs about 20 µs.

## What we guessed, and what it was

We suspected collections, the lock that writes shared with replies, and growing records. None showed: before any change, lateness
against a real node was 0.11 ms at p99. But that figure stopped when a check was picked up, before it was encoded and written.
Lateness now runs until the write returns, and the writes are what matter.

These runs had 16 connections to the server that does no work. A throwaway build spun for 20 µs in each read and write.

| Sender | Lateness at p99 | Cores |
|---|---|---|
| Loopback as it is | 0.15 ms | 1.6 |
| 20 µs a packet, writing to every connection and then looking for due checks | 0.98 ms | 2.4 |
| 20 µs a packet, looking between writes (kept) | 0.70 ms | 2.4 |
| The same with `--gather 100us`, whose wait is included | 0.24 ms | 1.1 |

Without gathering the sender is always busy, and a check waits for one turn of the connections. A second sender would send still
more packets, so it was not tried.

Writes stay on grpc-go, with fixed windows to spare its pings. They make nearly all the garbage, about 12 MB/s. With the
nodes' pacing that is a collection of 5 to 11 ms every 30 s, where it was one every 4 s.

A connection's room for calls was allocated for the worst case, and failover needs five times the connections, each able to take all
the load. Doubling on demand came first, but it copies megabytes in the sender just when a node stalls. It is now paged.

## Merging

`BenchmarkPeak` verifies 6 million writes and 156,000 answers on 4 cores. It took 75 s. A third of that was cache misses in one map
keyed by resource and user, which each `deep` check probed for thousands of groups. Keyed by resource, with sorted versions and built in
parallel, it takes 33 s and 3.7 GB, with the same verdicts.

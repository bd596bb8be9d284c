# The decision log

## The problem

A platform team's first reason to turn Pemba down was that nothing recorded who had asked what. The aim was to log all of 100,000 checks a second for under 2 µs each, to block no check, and to cost nothing when off.

## Where a decision is recorded

| Option | Verdict |
|---|---|
| In the engine, where every check ends | Rejected. It does not know the key, sees the checks that lookups and traces make, and does not know whether the client was told |
| In each handler | Rejected. There are nine, and a check that a peer takes over would be logged twice, or on the wrong node |
| In `release`, from the request and the response | Chosen. HTTP, AuthZEN, hand-overs and the deprecated bulk check need no code. The check stream does not release each check, so it has two more hooks |

When there is no log, a call pays one comparison with nil, and a stream one for each batch.

## How it is written

The thread that answers formats the line itself, by hand, into a shared buffer under one mutex. Copying a binary record for the writer to format would cost the same processor time in the end, and need a second encoding.
No other design was built. A benchmark that does nothing but record takes about 0.5 µs for each line that it keeps.

A failed write is tried again for ever, while the other buffer fills. So there is one way to lose a decision while the process lives, and it is counted in one place.
A crash is found at the next start, by a mark in the node's data folder that only a clean stop removes. At first the log's last line [decided that](bugs/decisions-lost-with-no-gap.md). A file is synced only when it is rotated or closed.

Rotation is 40 lines of our own. A library for it would not have told us whether a write stopped inside a line, which decides whether the file may be changed.

Contexts are left out unless asked for. `pemba explain` then cannot repeat a check that needed one, and says so. A safe default mattered more.

## Figures

`pemba bench` sent 100,000 checks a second on the check stream to `pemba serve` on two cores, with 300,000 relationships. The runs took 8 s each, and alternated.

| Pair | Cores without the log | With it | For each check | p99 without, and with |
|---|---|---|---|---|
| 1 | 0.67 | 0.56 | Lost in noise | 69 and 41 ms |
| 2 | 0.44 | 0.55 | 1.1 µs | 21 and 12 ms |
| 3 | 0.42 | 0.54 | 1.2 µs | 7 and 21 ms |

No decision was dropped. The machine was shared with compilers, so the latencies say nothing. The cost to the tail on quiet cores has not been measured.

With a bucket, a goroutine compresses and uploads each rotated file. Its cost has not been measured.

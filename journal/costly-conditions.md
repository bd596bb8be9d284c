# Where a condition runs

## The problem

A condition counted as 16 steps of a quick pass, whatever it did. So a regular expression of 300 ms ran on the
connection's reader, up to 128 times in one check. An outside test saw a p99 of 336 ms for the cheap checks beside two
such conditions a second. An inline check had only the engine's context, and a long pass never looked at its context
once it had begun.

## Options

| Option | Result |
|---|---|
| Every condition off the reader | Not tried. A condition takes about 1 µs, and three shares in ten of `conditional` have one |
| CEL's cost limit, set low on the reader | Rejected from its source: it charges a call after the call has run |
| CEL's static estimate | Rejected from its source: it prices a pattern by its length, `isSubtreeOf` and a time zone's file at 1, and a comparison by the outer length |
| Bound a literal pattern by its compiled size | Rejected: patterns would be compiled while the log applies a schema, and compiling can be the costly part |
| Our own bound, by the size of the arguments | Chosen. One table for each condition, by powers of two |

`BenchmarkWork` gives at most 250 ns for a unit of the bound, about 100 ns where it is tight, and under 10 ns for nested loops.
So it errs towards a long pass, which costs a goroutine and never an answer. For the same reason a long pass still counts
16 steps a condition: an overestimate must not bring a check to the limit on steps.

The budget belongs to a batch, with a little for each check. With one for each check, a bulk call of 256 could have held the reader
256 times as long. A condition that is put off is treated like a missing list, so the pass may still be settled without it.
The first version of the benchmark measured nothing for that reason: its subject was in none of the groups.

An owner that answers a peer's question never evaluated conditions, but copied each stored context, of up to 25 kB, to see
whether there was one. It now reads only the header.

## Stopping

CEL's interrupts reach only comprehensions, and their error can be swallowed by `||`. A decorator puts a checkpoint at each
call, and patterns read their text through an `io.RuneReader` that is one too. Compiling a pattern cannot be stopped.

An inline call's context is made only for a long pass, or a check that has waited 100 ms.

## Sharing cores

Moving the work was not enough. A key's long passes ran to their end, so a pattern of 2 µs would have queued behind one of 300 ms. They
now take turns. On one core the cheap checks still starved, since Go polls sockets only when idle.

`go test ./internal/server/api -run none -bench CheapBesideCostly -benchtime 5000x` sends 1,000 cheap checks a second and two of about
240 ms on one connection. The client shares the process and its cores. AMD EPYC, a shared machine; times in ms.

| Cores | Between slices of 2 ms | Cheap p50 | Cheap p99 | Costly p50 |
|---|---|---|---|---|
| 4 | Before: on the reader | 1.5 | 230 | 234 |
| 4 | No rest is needed | 0.75 | 1.8 | 218 |
| 1 | Before: on the reader | 5.6 | 255 | 255 |
| 1 | Sleep 20 µs | 4.4 | 237 | 273 |
| 1 | Sleep 20 µs, then yield | 7 to 19 | 76 | 280 to 295 |
| 1 | Sleep 500 µs | 1.2 to 1.5 | 33 to 42 | 310 to 367 |
| 1 | **Sleep 500 µs, then yield** | 1.4 to 1.6 | 16 to 18 | 396 to 418 |
| 1 | The same, with slices of 1 ms | 1.3 | 10 | Over 1,500: they queue |

The wrong guess was that any sleep would do. A sleeper wakes ahead of the run queue, so a short sleep lets about one goroutine through.

## What cheap conditions pay

`pemba bench --workload conditional --tuples 300000`, against `pemba serve` on one core. No check became a long pass, even in full batches.

| | Before | After |
|---|---|---|
| `BenchmarkEval` | 1.23 to 1.31 µs | 1.39 to 1.48 µs |
| 15,000 checks/s: p99, two runs | 3.2, 6.4 ms | 2.5, 3.4 ms |
| 30,000 checks/s, which saturates the core: checks for a CPU-second | 31,700 to 34,400; median of five 33,900 | 30,500 to 34,200; median 33,800 |
| The same: p50 | 19, 4.4, 1.8, 0.6, 1.2 ms | 105, 100, 4.4, 1.5, 18 ms |
| 40,000 checks/s with `--bulk 64`: checks for a CPU-second | 44,600 | 46,900 |

The saturated queue was longer after the change in all five pairs. That suggests a cost too small for the figures of CPU to show,
such as the 0.1 µs that the bound adds to an evaluation. It was not traced.

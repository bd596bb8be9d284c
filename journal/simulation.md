# The simulation

## What it is

`internal/sim` runs five regions of the real voters and nodes in one process, under `testing/synctest`. Thirteen clients
write, check, read and look up through gRPC for about a minute of fake time, while four faults out of sixteen come and go,
some with another on top. Then every reply is checked against the log and the reference evaluator, and every node must converge.

The choice was between this and a hand-written event loop, as TigerBeetle has. An event loop replays exactly, but every package
would have to be written as callbacks, and neither Pebble nor gRPC could run inside it. The bugs below were between packages,
in code that such a simulation would have replaced.

## How far a seed replays

A seed fixes the cluster's shape, the faults and their victims, each client's choices, and `crypto/rand`. It does not fix the order in
which Go runs goroutines that wake at one instant, nor `select`, map order or the global `math/rand`. So the same faults come at
nearly the same times, but the interleaving differs. Seed 10's failure below recurred in 6 runs of 6, and seed 159's in 2 of 3.

## What it cannot show

- **Code and disks take no time.** A crash never lands between a write and its sync, though it does drop what was never synced.
  Overload and slow disks are not simulated.
- **A pause is a stall of the process's links.** Its timers keep running, which a stopped process's do not.
- There is no TLS, and no change of the log's members. `go test ./internal/voter` covers the second, on the same fake network.

## What it found

| Seeds | Symptom | Cause |
|---|---|---|
| 38, 70 | A write was committed although its precondition no longer held | The matching relationship expired between the snapshot and the commit. No record marks an expiry, so the log saw no conflict. Proposals now carry the expiry |
| 125, 159 | Fake time stopped | With a cycle of folders or groups across two nodes, each found the other's list missing at an old revision and fetched it in the background, without end. In production that is traffic that never stops |
| 10 | A check took over 200 ms, 12 s after a cut had healed | Links to peers were redialled only when needed, so that check went to another region |
| 236 | A node with a full disk never stopped | The test was wrong. Pebble's `errorfs` does not wrap recycled journal files, so the disk was not full. It now wraps those too |

With those fixed, seeds 0 to 999 passed at commit cf60b57, each in a process of its own. That took 20 minutes on five shared cores.
A further 462 passed at a24fdd8, and seeds 2000 to 2149 at 15ca2f4.

## It can fail

Each fault was planted alone, and seeds 0 to 19 were run.

| Planted | How | Seeds that failed | Reported as |
|---|---|---|---|
| Acknowledging before the quorum | The leader answers its own callers when it appends | 5 | P1: acknowledged, but not in the log at its token |
| Ignoring the token | The API takes the head, whatever the token | 19 | P2: the token was not honoured |
| Skipping the freshness proof | `Fresh` returns true | 8 | P4: more than 5 s stale |
| A failed subproblem taken as "no" | A fetch that times out gives an empty list | 6 | P3, P5: the reference answers otherwise |
| A voter voting from an empty disk | It starts Raft at once, with no floor | 3 | P1: a voter committed one record in place of another |

Each is caught by one of the four seeds that `go test` runs, at commit 5985c86.

The fourth was caught by only 2 seeds at first, and the four seeds of `go test` missed it. The graph is so small that every node
soon holds a copy of all of it, so no subproblem failed. Nodes that are cut off from their peers are now restarted first.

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

## Wrong clocks, the other calls, and refusals

`TestClockSeeds` keeps a minority of the voters' clocks wrong through demotions, swaps and restarts, and judges expiry by the test's own clock. Four fixes were taken out, and the four seeds of `go test` were run.

| Taken out | Found by | Reported as |
|---|---|---|
| A majority of all the clocks, by putting back the earlier `clock.go` | Seed 0 | The time of a revision is an hour ahead |
| Keeping the time through elections, in the same way | Seed 1 | P4: expiry is judged by a time that is over 5 s old |
| The writer's refusal of a schema while the time is in doubt | Seed 1 | A schema has dropped a ban that has not expired |
| The leader's rejection of a precondition while the time is in doubt | Seed 3, in one run of three; 2 of 61 other seeds | A write was given a time from before it was sent |

The last needs a write that is waiting as the log resumes, and a node that has not yet heard of the dispute, so it depends on the order of goroutines.

Its first 700 fresh seeds found two bugs: [a leader whose clock kept jumping](bugs/jumping-clock-stops-the-log.md), and [a clock that was slightly slow](bugs/slightly-slow-clock-delays-expiry.md).
Two more failed by the test's own fault. It took a voter for recovered 10 s after its start, while those that had to vouch for it were away. A fault that loses a disk as a vote changes now excuses refusals until it ends.

## Keys and the trail

No seed ran for long enough that a key left the voters' memory, and none read the trail, so four of the log's worst faults were out of reach. `TestUpkeepSeeds` makes 2,400 keyed writes, waits six minutes, and then replaces, empties and damages voters. Each fix was taken out, and the four seeds of `go test` were run.

| Taken out | Found by | Reported as |
|---|---|---|
| [The seal of the keys' index](bugs/damaged-key-index-forgets-keys.md) | Seeds 0 and 2 | P1: a repeat got another token |
| [The copy of the trail](bugs/voter-swaps-drop-audit-trail.md) | All four | A voter's trail lacks revision 1 |
| [Its walk past an election](bugs/trail-copy-stops-at-election.md) | All four | The same |
| [That a voter which is short of space holds up no swap](bugs/short-voter-strands-swap.md) | Seeds 1 and 3, which have such a voter | The change of members did not end |

## Fresh seeds, after the sixth version's fixes

Each ran once, in a process of its own, with the self-checks on. They were taken from 700,001 upwards. The third column had the two changes of the tests as well.

| Test | At 84a0caa7 | 8672717d | dc10a988 | fa643478 | Failed |
|---|---|---|---|---|---|
| `TestClockSeeds` | 890 | 1,110 | 528 | 362 | 0 |
| `TestVoterSeeds` | 178 | 222 | 175 | 120 | 0 |
| `TestTermSeeds` | 89 | 111 | 176 | 119 | 0 |
| `TestOutageSeeds` | 89 | 111 | 175 | 120 | 0 |
| `TestCopySeeds` | 89 | 111 | 175 | 120 | 0 |
| `TestCostSeeds` | 89 | 111 | 175 | 120 | 0 |
| `TestSlowSeeds` | 35 | 45 | 43 | 60 | 1 |
| `TestSeeds` | 36 | 44 | 44 | 24 | 0 |
| `TestUpkeepSeeds` | 0 | 0 | 88 | 60 | 0 |
| `TestMoveSeeds` | 36 | 44 | 43 | 13 | 0 |
| `TestSavedSkeletonSeeds` | 6 | 7 | 44 | 12 | 4 |
| `TestStorageSeeds` | 18 | 22 | 0 | 12 | 0 |
| `TestSlowNodeSeeds` | 18 | 22 | 0 | 12 | 0 |
| `TestPileSeeds` | 17 | 23 | 0 | 0 | 0 |
| `TestSkeletonSeeds` | 6 | 8 | 0 | 12 | 0 |
| `TestSubproblemSeeds` | 5 | 8 | 0 | 0 | 0 |
| All 6,432 | 1,601 | 1,999 | 1,666 | 1,166 | 5 |

Four failures were the fault of `TestSavedSkeletonSeeds`, which [damaged nothing](replaced-tests.md) in an early save. Those seeds pass now. The fifth is [a slow write](bugs/nearly-late-leader-holds-write.md), which is open. No seed lost a write or answered wrongly.

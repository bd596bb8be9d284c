# Fault tests: an independent, model-made check

The author of `pemba chaos` wrote none of the service. This entry lists what the design and the manual promise, how
each promise is checked from the clients' side, and what the runs found. [docs/testing.md](../docs/testing.md) lists the faults.

## The promises, and what checks each

| Promise | Check in `pemba chaos` |
|---|---|
| P1: an acknowledged write survives any minority of regions | It is in the watched log at its revision, and in every node's export at the end |
| P1: applied whole, at most once | Every other logged write is the whole of one whose outcome was unknown, once. A rejected one never appears |
| Revisions rise in commit order | A write's revision is above all those acknowledged before it was sent |
| An import is atomic and durable | Each node exports all of it or none, and all if it was acknowledged |
| A precondition holds at the head; `fully_consistent` sees every acknowledged write | Compare-and-swap registers, read and checked fully consistently, are linearizable |
| P2: no answer is older than its token | Each answer's snapshot against its token, some only a millisecond old, under lag |
| P3: an answer equals the reference at its snapshot | Single, bulk and streamed checks, both lookups and reads, in all four modes |
| P4: at most 5 s stale | Each answer's snapshot against the writes acknowledged 5 s before it was sent |
| P5: a failure is a refusal, never "yes" or "no" | P3 while lists cannot be fetched, on schemas with bans. Any code but UNAVAILABLE or a deadline fails the run |
| P6: faults cost only time | All of the above, with calls sent to every node whatever its state |
| P6: an old, empty or corrupt disk catches up before it votes or answers | The same. In `amnesia-*`, one premature vote loses writes |
| No promise rests on wall clocks; one wrong clock cannot move expiry, and time never goes back | Leases end neither early nor late, and stay ended, while a voter's clock is a day out |
| Watch is ordered, resumable and skips nothing | Two watchers change node every few seconds, and must agree with each other and with the writers |
| A cut-off region refuses and is unhealthy within 5 s, and resumes by itself | P4; health is polled every 50 ms; convergence |
| Trimming, sweeps and slot moves lose nothing | The log keeps 20 s and history 3 minutes; nodes die for longer than `dead_after`, leave and join |
| Recovery needs no operator; voters can be swapped without downtime | Convergence after each fault, and no process ends by itself |
| Leader killed: writes resume in 3 s and no check is refused. Two regions gone: the rest go on | Measured and reported. Not asserted, since it depends on the machine |

It does not check these:

| Promise | Why not | Covered by |
|---|---|---|
| Unsynced writes lost in a power cut | SIGKILL leaves the page cache, so a missing fsync goes unnoticed | The simulation, `internal/e2e` |
| A full or failing disk stops its process cleanly | It needs a disk that can be made to fail | The simulation |
| Schema changes and deletes by filter under faults | The benchmark's verifier knows one schema | The simulation |
| Conditional answers under faults | Its caveats have all their context stored | `internal/e2e/simulated`, across crashes only |
| A node's own clock jumps or runs slow | Only voters have a hook for the clock | No test jumps a node's clock |
| Fairness between keys under overload | One key is used | `internal/front` tests its turns; no fault test has a flood |

## Design

- **The benchmark's verifier was not enough.** It places timed-out writes by reading Watch after the run, which fails
  once the log has been trimmed, and it has no preconditions, lookups or exact snapshots. So a witness follows the log during
  the run, and makes those calls.
- **Porcupine gets no unknown outcomes.** Each swap writes a value that is never used again, so the log says whether a
  timed-out one happened. Left in as "maybe", each would double the search.
- **Each fault ends in convergence**, so that two faults cannot add up to more than the promises assume, and a
  failure to converge names its fault. Overlap comes from `storm`, `churn` and `amnesia-*`.
- **A voter voting from an empty disk needs a staged scene.** Emptying one voter of a healthy cluster can lose nothing,
  because four others have every write. `amnesia-*` first makes that voter's copy the one that matters.

## The harness can fail

Each bug was planted alone, and run once: seed 3, 12 s, only the fault named. No plant was committed.

| Planted | Where | Fault | Found |
|---|---|---|---|
| Acknowledging before the quorum | The leader answers once its own disk has the entry | `cut-region-leader` | 67 lost writes, revisions given twice, 5 registers not linearizable |
| Ignoring the token | The inline check path accepts any valid token | `lag` | 221 stale snapshots |
| Skipping the freshness proof | The inline check path only; health still told the truth | `cut-region-voter` | 234 stale snapshots |
| A failed subproblem is "no" | A check whose fetch failed is denied | `no-peers` | 244 wrong answers |
| The same, deeper | A list that cannot be fetched is empty | `no-peers` | 183 wrong answers |
| A voter votes from an empty disk | It rejoins on the word of any majority | `amnesia-empty` | 182 findings of lost writes, 9 nodes diverged, 10 registers not linearizable |
| The leader's clock sets the log's time | No median | `clock-leader` | 122 wrong expiries |

All seven were caught. `internal/chaos/witness` also has a test that spoils a sound record in 13 ways.


# Fault tests: an independent, model-made check

The author of `pemba chaos` wrote none of the service. This entry lists what the design and the manual promise, how
each promise is checked from the clients' side, and what the runs found. [docs/internals/testing.md](../docs/internals/testing.md) lists the faults.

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

## Runs

All ran on 16 shared cores with two to twelve times more work than cores, so the times below are pessimistic. The
default is five regions of three nodes, 100,000 relationships, 500 checks/s and 50 writes/s, beside the witness's calls.

| Seed | Commit | Minutes | Differences | Faults | Answers judged | Writes logged | Result |
|---|---|---|---|---|---|---|---|
| 1 | before a485400 | 30, faults for 26 | | 143 | 1,202,003 | 185,237 | **Did not converge**; see below |
| 2 | before a485400 | 3 | The 11 hardest faults | 14 | 115,202 | 18,652 | Passed |
| 3 | before 24342a8 | 3 | Membership and `storm`; the Go client | 14 | 126,530 | 18,312 | Passed |
| 4 | 24342a8 | 8 | Three regions, one cell of three | 52 | 307,226 | 51,352 | Passed |
| 5 | 24342a8 | 8 | 20 nodes, 5,000 bulk checks/s, 400 writes/s | 23 | 888,955 | 212,415 | Passed |
| 6 | 15ca2f4 | 30 | The Go client | 177 | 1,287,192 | 193,771 | Passed |
| 7 | 15ca2f4 | 7 | Only the leader, and its region | 24 | 292,506 | 44,631 | Passed |
| 8 | 8992fca | 8 | Only flipped bits; bulk checks | 130 | 344,206 | 52,082 | Passed |
| 1 | 8992fca | 30 | After the fix. Four more kinds of fault, so another schedule | 188 | 1,227,630 | 193,142 | Passed |

Seed 5 ran with about twelve times more work than cores. Up to 44% of checks in spared regions then failed during a fault,
and none was answered wrongly. Seed 14, below, had the same rate of checks on cores that were less busy.

## The check repeated on the last change to serving code

On 7675be0, four runs at once. The first three each had all 41 kinds of fault.

| Seed | Minutes | Checks sent as | Faults | Answers judged | Writes logged | Refused in spared regions | Result |
|---|---|---|---|---|---|---|---|
| 10 | 8 | Single calls | 48 | 330,166 | 51,881 | 0 of 165,730 | Passed |
| 11 | 8 | Bulk calls | 50 | 322,296 | 51,411 | 0 of 144,551 | Passed |
| 12 | 8 | The Go client | 48 | 342,718 | 51,493 | 0 of 141,366 | Passed |
| 14 | 6 | Bulk calls, 5,000/s, to 20 nodes | 36 | 1,016,570 | 91,406 | 9 of 1,143,878 | Passed |

Writes paused for at most 0.83 s when the leader was killed (3 times), and 0.99 s when two regions were destroyed (4 times),
with no check refused elsewhere. The simulation passed 319 further seeds, from 3,000 up, on the same commit.

## What it found

At 1,464 s of seed 1, `corrupt-node` flipped a bit in both Pebble's manifest and the seal that guards it. A seal that
failed its checksum was ignored, because a crash could tear it. Pebble took the damaged manifest for a torn one, looked
for a table that was long gone, and the node failed on every start without ever refilling.

That was the lucky outcome. A unit test of the same damage opened the store **at its newest revision with 200 of its 600
relationships**, and a missing ban allows. The existing test damaged one file at a time, so it could not see this.

Commit 8992fca replaces the seal whole (write, sync, rename), so an unsound one can only be damage. A lost or short
table, and a lost manifest marker, now count as corruption too; they used to stop the node for good, or start Pebble afresh.
The cost is one more fsync for each flush or compaction. Voters share the code.

A wrong "yes" in the mending of large group hierarchies (a1790e4) was found by reading the code, not here. It needs a cycle in a
large hierarchy, and this load's cycles are all in a small one.

## What faults cost

From seeds 1, 2, 6 and 7. The pause is the longest time with no acknowledgement in any region.

| Fault | Times | Writes paused, median and worst | Checks refused in spared regions | Converged after the repair, median and worst |
|---|---|---|---|---|
| Leader killed | 16 | 0.85 s, 0.91 s | 0 of 97,715 | 1.6 s, 2.6 s |
| Leader paused | 8 | 1.38 s, 1.44 s | 0 of 43,460 | 0.4 s, 0.7 s |
| Leader isolated | 9 | 1.45 s, 1.52 s | 0 of 51,886 | 0.8 s, 1.2 s |
| Leader's region cut one way | 8 | 3.50 s, 4.08 s | 1 of 40,679 | 1.8 s, 2.1 s |
| Two regions destroyed, with the leader | 17 | 0.92 s, 2.66 s | 0 of 168,766 | 15 s, 22 s |
| One or two regions cut off | 32 | 1.36 s, 1.84 s | 0 of 144,414 | 1.6 s, 2.5 s |
| Everything killed and restarted | 10 | 3.76 s, 4.86 s | | 15 s, 24 s |

A region that was cut off answered its last check, and last called itself healthy, at most 4.61 s later.

The one-way cut is the weak spot. A leader that can send but not hear keeps the others from electing, probably until it notices that
it has no quorum. The pause comes close to the 4.7 s for which a freshness proof lasts, so a slower machine would refuse checks everywhere
for a moment. That breaks no promise, and was left.

## Tests that were changed after they failed

| Change | As strict as before? |
|---|---|
| 7510d45, 3baaf65: the simulation's full disk also fails recycled journals (seed 236 had waited for a failure that was never injected) | Yes, and stricter: more writes fail, and no assertion changed |
| 3784f5c, 36f5916: tests of answers moved to a simulated clock, after starved nodes refused checks under the race detector | Not at first. The cases and assertions were the same, but work takes no simulated time, so a slow engine would pass. 526903f runs them on the real clock too, without the race detector. With that, yes |
| 5b7bfae: the test of idle streams gives its client a fixed window and a deadline, after it hung | Yes. The client had sometimes buffered the whole watch, so the server was never idle. The assertions are the same, and a hang is now a failure |

One change that followed no failure lost a little: since cf60b57 the simulation's "nodes cut from each other" is no longer laid over other
faults. `storm` has that overlap.

## 2027-01-05: the check repeated after questions, failover and resting streams

A model-made check, by an author of none of the code. It ran on 74821b1, and again more briefly on d9487b9, which landed meanwhile.
Seeds were fixed beforehand, and runs shared 14 cores. **None of P1 to P6 was broken.** The manual's rolling restart does fail checks in the upgrade from the first release.

| Seed | Commit | Minutes | Regions × cells × width | Checks sent as | Faults | Checks judged | Writes logged |
|---|---|---|---|---|---|---|---|
| 7102 | 74821b1 | 11 | 5 × 2 × 3 | Single calls | 67 | 390,090 | 69,848 |
| 7103 | 74821b1 | 11 | 5 × 2 × 3 | Bulk calls | 72 | 398,519 | 70,635 |
| 7104 | 74821b1 | 11 | 5 × 1 × 4 | The Go client | 70 | 392,873 | 71,622 |
| 7107 | 74821b1 | 7 | 3 × 5 × 4, so with relays | The Go client | 46 | 534,747 | 45,321 |
| 7111 | d9487b9 | 5 | 5 × 2 × 3 | Single calls | 34 | 180,299 | 32,080 |
| 7112 | d9487b9 | 5 | 5 × 2 × 3 | Bulk calls | 32 | 185,949 | 32,721 |
| 7113 | d9487b9 | 5 | 5 × 1 × 4 | The Go client | 33 | 177,553 | 32,006 |

The first four each had all 41 kinds of fault, and `pemba_questions_total` passed 41,000 in each of the first three. The last three had all 41 between them.
The simulation passed 200 seeds from 71,000 on the first commit, and 40 from 72,000 on the second. By coverage the first eight reach questions, the standby
voter and the import tree, but not the stand-in for a stalled feed. Two runs by hand, on 74821b1, filled the gaps:

- **Wide (7106).** 5 × 2 × 4, 6,000 checks and 500 writes a second for 170 s. Nodes, voters and leaders were killed and paused, and a node
  joined, refilled and left, each while a peer failed. No check failed, 1,018,733 were right, and about 85,000 questions were answered.
  It ran twice: the first script restarted a node before its port was free, and so missed the refill and the leave under load.
- **Imports (7108).** 3 × 7 × 2. Five nodes were killed or paused during each of eight imports. All committed, in 2 s after kills
  and 12 to 17 s after pauses, and an export from each of the 21 cells had the same 849,111 relationships.

| Promise | Found |
|---|---|
| P1 to P6, Watch, expiry, atomic imports, recovery with no operator | Held, by the checks listed at the top |
| A cut-off region refuses and is unhealthy within 5 s | 4.61 s at worst |
| Losing a node or a voter fails no check elsewhere | None failed. With both owners of a slot down, p99 was 100 to 400 ms, from other regions |
| A frozen voter's records flow again after 300 ms and a round trip | Only its effect was measured: p99.9 with new tokens was at most 143 ms |
| A dead peer is found about 5 s after it is needed, and a resting stream is tested about every 30 s | 6.2 s after the generator was started; the last stream closed after 29.4 s |
| The slowest write takes about 1.1 s when the leader is killed | p99.9 was 1.06 s in that second, and 1.72 s when it froze |
| A node that has left stops 10 s later | 9.3 s after the command returned |
| The first release's data opens whole | Yes, from `pemba serve` and `pemba local`, also after SIGKILL: equal exports, and right answers afterwards |

Costs, from the first four seeds. In spared regions 12 of 1,049,676 checks were refused.

| Fault | Times | Writes paused, median and worst | Refused |
|---|---|---|---|
| Leader killed | 6 | 0.68 s, 0.75 s | 0 |
| Leader paused or isolated | 14 | 1.5 s, 1.55 s | 0 |
| Leader restarted at once, with an empty disk | 7 | 2.14 s, 2.22 s | 0 |
| Leader's region cut one way | 5 | 3.24 s, 4.15 s | 12, all in the worst |
| Two regions destroyed | 6 | 0.71 s, 0.94 s | 0 |
| Everything killed and restarted | 5 | 3.78 s, 3.80 s | |

The one-way cut is still the weak spot, and the first release pauses as long (seed 7109: up to 3.99 s). The emptied leader's 2.2 s is unexplained:
it came in four of those seven, but in none of 17 on seeds 7109 and 7110, where the pause was at most 0.74 s and the first release's 1.15 s.

### Upgrading from the first release

Old and new nodes cannot fetch lists from each other, yet a node with no peer of its own release still reports SERVING. No answer was wrong in any order.
Voters went first, one at a time. Regions had two cells four wide (seed 7105); single checks followed the nodes' health.

| Order | Regions | Single checks failed | The Go client's |
|---|---|---|---|
| One node at a time, as the manual says | 3 | 0.76% | 0.48% |
| **A cell at a time: one SIGTERM to all its nodes, start them together, wait for a clean status** | 3, and 1 | **0** | **0** |
| A cell at a time, but stopped one by one and started 2 s apart | 1 | 3.5% | 2.0% |
| The same, started 0.33 s apart | 1 | 1.8%, all on the last old nodes | 1.2% |
| 2 s apart, with the cell taken off the clients' list | 1 | 0 | 0.7%: it finds nodes by itself |

The order that works lost no check on d9487b9 either. Two writes failed as UNAVAILABLE in its run on one region.

## 2027-01-05: the check repeated after open closures and the profiled build

A model-made check, by an author of none of the code, on 491c480 built with `default.pgo`. Seeds were fixed beforehand, and none was run twice on that code.
The promises are still those listed at the top. **None was broken, but the simulation's default seeds have become less strict.**

| Seed | Minutes | Regions × cells × width | Run | Faults | Checks judged | Writes |
|---|---|---|---|---|---|---|
| 8101 | 11 | 5 × 2 × 3 | `pemba chaos`, single calls | 67 | 395,287 | 69,105 |
| 8102 | 11 | 5 × 2 × 3 | The same, bulk calls | 63 | 402,000 | 69,169 |
| 8103 | 11 | 5 × 1 × 4 | The same, the Go client | 67 | 390,328 | 69,388 |
| 8111 | 5 | 5 × 2 × 3 | The same, bulk calls, six kinds of fault | 40 | 192,238 | 33,556 |
| 8104 | 4 | 3 × 2 × 4 | `pemba bench`, `quillhouse`, 8 MiB a node | 37 | 991,548 | 32,788 |
| 8105 | 4 | 3 × 1 × 4 | The same, `conditional`, 4 MiB, the Go client | 37 | 747,924 | 33,165 |

The first three each had all 41 kinds of fault. The simulation passed 160 seeds from 81,000.

The last two aimed at missing lists: 4 million tuples with `deep,hot-folder,new-enemy`, and every answer verified. One to three nodes at a time, sometimes
with a voter, were killed, paused or restarted. Seed 8105's build counted coverage: a member was left open at least 27,125 times, and an open closure extended 9,121 times.
As a control, a build whose open closures were sure of "no" gave 356 wrong answers in a minute. The hierarchy has no cycles or conditional edges, so e540a1a's case rests on its unit test.

| Promise | Found |
|---|---|
| P1 | Held. Each acknowledged write was logged at its revision, and the others whole and once or not at all |
| P2, P3, P4 | Held, in every answer judged |
| P5 | Held. Every failure was UNAVAILABLE or a deadline |
| P6, and recovery with no operator | Held. The cluster converged within 15 s of each repair, and no process ended by itself |
| Watch, expiry, preconditions, atomic imports | Held |
| A cut-off region refuses and is unhealthy within 5 s | 4.58 s at worst |
| Losing a voter leaves checks unaffected | Not on starved cores. The first three ran beside other work, at a load of up to 150 on 16 cores, and spared regions refused 454 of 736,343 checks. Seed 8111 had the same six kinds of fault on quiet cores: 1 of 158,410, in a one-way cut of the leader's region |

That cut is still the weak spot: writes paused for up to 4.37 s.

### Are 4df8c47 and b154c73 as strict as 7ebbc29?

No assertion, limit, fault or seed was removed or loosened, and the old tests pass on the new code. But both tests *changed* half their seeds rather than adding runs.
Four bugs were planted, and the old and new tests run against each with their default seeds.

| Planted bug | Simulation's seeds that fail, old | New | Property test, old and new |
|---|---|---|---|
| **An import leaves copies of other nodes' lists in place** | **1, in 9 runs of 9** | **None, in 9 runs** | Both pass; it has no imports |
| The log does not edit copies of subjects' lists | 0, 1, 2, 3 | 0, 2 | Both fail |
| An import leaves the whole cache in place | 1 | 1 | Both pass |
| A node that is still warming takes absent lists for empty | 1, 2 | 1 | Both fail, on every shape |

- **The simulation is less strict.** The default seeds share the 16 faults between them, and odd seeds now set `AlwaysAsk`, so checks copy nothing. The eight faults of
  seeds 1 and 3 (an import, two regions destroyed, a node joining and others) no longer meet the setting that is shipped. `TestWhatEndsEveryRange` still catches
  the first bug, and the even seeds of a long run draw every fault. Running each default seed both ways would restore what was lost.
- **The property test showed no loss.** Its even seeds now wait for warm nodes, which halves the random cases that meet cold ones, and it has one more shape.

**Restored.** Every seed of the simulation runs as at 7ebbc29, and then again with `AlwaysAsk` as the subtest `N-asking`, which doubles the runs.
With the first bug planted again, seed 1 fails in 9 runs of 9, as it does with 7ebbc29's tests; with b154c73's it fails in none.

An independent, model-made check of a8f9d7a agrees: against 7ebbc29, the plain variant loosens no limit, timing, workload, seed or assertion, and in one default run each, the unchanged code passed, an import that leaves copies in place failed seed 1 (plain only), and copies that miss deletions failed all eight subtests.

## 2027-01-05: the check of warm starts and the log's new tree, stopped early

A model-made check, by an author of none of the code, on 1574119. Seeds were fixed beforehand. **No answer was wrong and no write was lost,
but a start can stall without limit, and three of the simulation's seeds fail.** The check stopped there, and must be repeated after the fixes.

| Found | On 1574119 | On a02c285 |
|---|---|---|
| **In a busy region, a node that starts during a run of imports is not SERVING until they end**, though its peers are as cold | 80 s, for 80 imports | 1 s |
| **Schema writes a second apart hold up a move**: each restarts the new owner's warming, while the other cell stays warm | Copied in 6 s, complete at 63 s | Complete at 7 s |
| Seeds 91043, 91048 and 91050, `-asking`: a check without a token timed out 0.7 s after the leader was killed. In 91043 its deadline was 200 ms | 4, 1 and 1 of 4 further runs | 4, 1 and 0 of 4 |

The first two are one run each, of a node joining two others at 3,000 checks/s on a million tuples. A simulated restart shows the first too.

| Seed | Run | Faults | Answers verified | Writes |
|---|---|---|---|---|
| 9104 | `pemba bench --failover`, 330 s, 16,000 checks/s on 6 to 9 nodes: kills, pauses, empty disks, kills mid-copy, joins, leaves and imports | 48 | 2,800,400 | 75,131 |
| 9106 | The same, 240 s, 500 writes/s, 48 nodes, with 24 and 20 in two regions at 4 a machine: first nodes killed and paused | 53 | 1,030,092 | 128,088 |
| 9101 to 9103 | `pemba chaos`, one for each client. Interrupted, so **their records were not judged**. Every fault converged, within 18 s | 41 each | None | None |
| 91000 to 91062 | The simulation: 125 runs, of which the three above failed | | | |

P1 to P6 held in both `bench` runs: every failure was UNAVAILABLE or a deadline, and the cluster settled within 19 s of each repair. Neither had delays between regions.
In 9104, 36 failed writes had been trimmed from the log before they could be looked for, which left 141,938 answers undecided, and no write changed the schema's text.
The push gap in 9106 was only 4.8 ms.

The changes to `follow_test.go` and `link_test.go` follow new signatures and add tests. No assertion, limit or timing was loosened.

## 2027-01-05: the repeat of that check, stopped early again

A model-made check, by an author of none of the code, on f496600. Seeds were fixed beforehand. **No answer that was judged was wrong, but one silent node
can hold checks until their deadline while another cell's owner is sound**, which `docs/internals/checks.md` rules out. The check stopped there, and must be repeated after the fix.

| Found, in simulated clusters | On f496600 | With 1574119's `flight.go` |
|---|---|---|
| **A check that joins an owner's background fetch is never hedged**, since `hedge` takes its only waiter for the warmer. Two cells, one node silent | 9 of 100 checks timed out at 3 s | The same; it dates from 5ae0277 |
| The same in four cells, with a slot's nearest two owners silent | 12 and 15 of 100 | None |
| In that region, checks after both are known to be slow. Each fetch waits 150 ms before it tries a third owner | p50 290 ms, worst 600 ms | No wait |

| Seed | Run | Result |
|---|---|---|
| 0 to 47 | Random schema changes and writes, while owners are cut off from the log or restart | 147,432 answers equalled the reference's, 70,632 of them during a cut. 15,688 checks were refused, all during one. A planted failure to advance a list was caught |
| From 91000 | The simulation | The first 105 runs passed, among them 91043, 91048 and 91050 `-asking` |
| 9201 to 9203 | `pemba chaos`, one for each client | **Not yet judged.** The first 97 faults converged, within 26 s |
| 9204 | `pemba bench --failover`: five cells, 13,000 checks/s on 10 nodes, owners paused and killed | **Not yet judged** |
| 9205 | The same: 12,000 checks/s on 6 to 9 nodes, joins, leaves, restarts and imports | **Not yet judged.** During a run of imports, a restarted node served after 0.4 s and a new one after 8.3 s |

Both `bench` runs had a lagging node, and a valid schema change about once a second. They settled within 20 s of each repair so far. The race detector was not run.

Since a02c285, existing tests only follow new signatures. No assertion, limit or timing was loosened.

## 2027-01-05: the check repeated after the hedging fix, run to its end

A model-made check, by an author of none of the code, on 837082f. Seeds were fixed beforehand, and each was run once. **P1 to P6 held, and the last check's stall is gone.
One silent node can still cause a few refusals while another cell's owner is sound.**

The last check's runs on f496600 ended after its entry, and broke no promise: 9201 to 9203 (183 faults, 988,124 checks), 9204 and 9205 (127 faults, 4,571,397 answers), and 246 runs of the simulation.

| Seed | Run | Faults | Checks judged | Writes |
|---|---|---|---|---|
| 9301 to 9303 | `pemba chaos`, 10 minutes for each client, each with all 41 kinds of fault | 194 | 979,274 | 193,405 |
| 9304 | `pemba bench --failover`, 400 s, as 9204: five cells, owners paused and killed, 309 schema changes | 75 | 2,303,407 | 62,992 |
| 9305 | The same, as 9205: joins, leaves, restarts, 11 imports, 301 schema changes | 56 | 2,352,465 | 58,442 |
| 91043, 91048, 91050, 93000 to 93119 | The simulation: 246 runs, all passed | | | |

No answer was undecided, every failure was UNAVAILABLE or a deadline, and each repair converged within 16 s. In `pemba chaos`, spared regions refused none of 587,220 checks,
a cut-off region was unhealthy within 4.62 s, and a killed leader paused writes for 0.69 s at most. The race detector found nothing in the tests of silent owners.

| Found | Detail |
|---|---|
| The last check's cases are fixed | No check fails with one or two silent owners, and none waits once both are known to be slow. With f496600's `flight.go`, those tests and `TestSilentOwnersAreBypassed` fail |
| **A check that joins a background fetch is hedged only at the link's next sweep** | Simulated, with two cells and one silent node: it waits up to 155 ms, where `docs/internals/checks.md` says 10. If it joins 3.9 to 4.0 s after the fetch began, that sweep ends the fetch, and 6 to 9 of 100 checks are refused. On f496600 checks failed at any time in those 4 s |
| A run of imports overloads a busy region | In 9305, with every process on eight cores, 38% of checks failed over the 58 s around the imports, and 91% in the worst second. Each import empties the caches. It recovered by itself, and 9205 did the same |

In 9304, 9% of checks failed, nearly all at nodes that were paused, killed or just resumed. By their own counters, nodes that had been serving for 3 s refused 294 of 3.9 million,
all just after a schema change that emptied the caches.

Since f496600, no test's assertion, limit, timing or seed was loosened.

## 2027-01-05: the check repeated after the fix for late background fetches

A model-made check, by an author of none of the code, on a8dae87. Seeds were fixed beforehand, and each was run once. **P1 to P6 held, and the refusals beside a silent node are gone.
The test case added with the fix passed without it, until 6ecd11a.**

| Seed | Run | Faults | Checks judged | Writes |
|---|---|---|---|---|
| 9401 to 9403 | `pemba chaos`, 10 minutes for each client, each with all 41 kinds of fault | 184 | 980,662 | 192,633 |
| 9404 | `pemba bench --failover`, 400 s, as 9304, with 328 schema changes | 79 | 2,298,011 | 63,027 |
| 9405 | The same, as 9305, with 13 imports and 310 schema changes | 58 | 2,357,722 | 58,946 |
| 91043, 91048, 91050, 94000 to 94119 | The simulation: 246 runs, all passed | | | |

No answer was undecided, every failure was UNAVAILABLE or a deadline, and each repair converged within 18 s. In `pemba chaos`, spared regions refused none of 585,969 checks,
a cut-off region was unhealthy within 4.6 s, and a killed leader paused writes for 0.85 s at most. The race detector was not run.

| Found | Detail |
|---|---|
| The last check's case is fixed | Simulated, with two cells and one silent node, at 17 delays from 0 to 5 s, three times each: no check failed or waited. With 837082f's `flight.go`, checks waited up to 155 ms, and 4 to 12 of 100 failed at 3.9 to 4.0 s |
| **The 3.95 s case of `TestSilentOwnersAreBypassed` did not guard the fix** | It passed 10 runs of 10 with 837082f's `flight.go`: the link to the silent node was still dialling, so it failed after 2 s and freed its flights. 6ecd11a opens the links before the cut, and the case now fails 10 of 10 without the fix and passes 10 of 10 with it |
| A run of imports still overloads a busy region | In 9405, nodes refused checks for about 40 s, until some 17 s after the last import, and recovered by themselves. Over the whole run 6.6% of checks failed, against 6.7% in 9305 |

In 9404, which pauses and kills the nodes that clients call, 9.2% of checks failed, against 9.0% in 9304.

In both commits, the two earlier cases of `TestSilentOwnersAreBypassed` keep their assertions, limits, timing and workload. No other test changed since 837082f.

## 2027-01-05: faults for segments

Model-made, by an author of none of the store. The old runs said little about it: their stores never had the 4,096 rows in a shard that a merge
needs, and on a simulated clock a merge takes no time, so no fault could fall inside one.

| Question | Tried or weighed | Chosen |
|---|---|---|
| How to strike inside some work | Hooks in the store would put test code on its paths. A random time never hits in the simulation, and proves nothing in `pemba chaos` | The stack. The simulated disk looks at it before each step on a segment. A real node gets SIGQUIT as it begins a file, and its dump says what it was doing |
| Who is struck | Fixed victims waited over 90 s for a merge of layers, since a node with little memory merges them into its base first | The first node to reach the step |
| How to see a crash bug | Answers alone miss most: the node finds its store corrupt, refills, and is right again | Giving up an undamaged store is a failure, in every run |
| A store of format 1 in the middle of a run | The old release cannot run inside the simulation | `storefault.Downgrade` rewrites a stopped node's rows, with tags. It loses staged shares. `TestRollingUpgrade` has the real thing |
| Enough to merge in `pemba chaos` | A flag for the threshold | None: a change of layout merges every base, and six imports merge their layers |

### Planted bugs

Each was built in with `go build -overlay`, and run once. The simulation ran `TestStorageSeeds` 0 to 3, and `pemba chaos` ran the one or two faults concerned for 15 s.

| Part | Bug | Seeds that failed | `pemba chaos` |
|---|---|---|---|
| Merge | Rows that arrive during a merge are dropped | All four | Lost writes |
| Merge | Replaced files are removed before the manifest is synced | **None**, then 0 and 1 (of those two) | |
| Merge | A segment's folder is not synced | 0, 1, 2 | |
| Layer | A merged layer starts at its last import | All four | |
| Layer | An import's commit does not store the manifest | **None**, then 2 (the one rerun) | Lost writes |
| Copy | The last of the history is dropped | All four | |
| Copy | Slots count as whole on disk while they fill | 2 | Lost writes |
| Migration | It is marked as done before it starts | 0 | Wrong answers |
| Migration | Imported rows are left out | 0 | |
| Damage | Checksums are not verified | **None**, then 1 (the one rerun) | |
| Damage | A missing segment is skipped | 3 | **Missed** when it drew only short segments; caught now that it plays both |
| Schema | Edits are kept when a kind moves | 1, 3 | |
| Schema | Lists of the old layout are read | 0, 1, 2 | |

The three misses changed the faults. Pebble's disk in memory never makes a removal durable before its folder is synced, so the cut now does.
Merges stored the manifest again too soon after each import, so two nodes now lose power in between. And a flipped bit in every block made some
record malformed, which was noticed without a checksum, so one node's damage is now to checksums alone.

### Runs

Seeds 0 to 90 ran once, before those three changes, and found no fault in the store. Three failed by mistakes in the new faults, and pass since:
in 13 and 18 the harness's own removal of a damaged store was undone by a later cut, and in 80 a node's second ambush never struck.
It had been laid only after another node's first, so all are now laid before the refill starts. `pemba chaos` with only the seven new faults, for 100 s on 9 nodes: 23 faults, 24,212 checks judged, no promise broken.

`TestRollingUpgrade` from 96acf78, on 12 nodes with 100,000 relationships: 23,079 checks judged and 7,164 writes, no promise broken, and both old snapshots and the old backup whole.
Old and new nodes cannot copy slots from each other. An emptied node in the first upgraded cell, or in the last old one, stays `copying`, and its cell refuses checks after 5 s
instead of asking the other release. The status then says "Nothing needs doing", and the documented wait for a clean one would never end. The steps now say how to go on.

### Are the tests that changed with the store as strict?

| Test | Verdict |
|---|---|
| The simulation's `verifyListing` | Yes. It expects more documents, and any other row still fails |
| `debut_test.go` | Yes: the same count, from its new place |
| `stall_test.go` | No: Pebble's tables no longer stalled. Now every read does, and the check must have met one |
| `import_test.go`, `sharesOn` | No: they asked the store's own list, which cannot show a leaked or unfinished file. They count files again |
| `failure_test.go` | No: a flush after every write left the write-ahead log empty, and imported rows had moved to files that were neither flipped nor removed in turn. Both are covered again |
| `share_test.go` | No: nothing checked that an import skips staged slots which the node does not hold. A new test does |
| `arena`, `resident` | The removed tests went with their features (weights, complete slots), but for one: copies must still leave the own lists their memory. It is back |

## 2027-01-05: the check repeated after keys, one-commit imports and segments

A model-made check, by an author of none of the code. Seeds were fixed beforehand, and runs shared 14 overloaded cores. It began on d24921a,
and was repeated on b6b6a2c with 0fc410a's change to the harness. **P1 to P6 held. A resumed import could undo a revocation, which is fixed.
`TestRollingUpgrade` fails, and was left failing.**

### The new promises

| Promise | Judged by |
|---|---|
| For 5 minutes a keyed repeat applies nothing and gives the first token and count, through any node and across elections. Another body is refused | The simulation, and the `keys` client below |
| One `pemba import` is one commit. Resumed after its commit, it is not made again | The `imports` client |
| Watch lists an import whole and once, also when resumed inside it. Only a commit's last message has its token | The witness, and the `imports` client |
| A node that missed an import serves none of its slots until it has fetched it | The `imports` client: checks with tokens at every node, and every node's export |
| A crash in a merge, an import, a copy or the migration loses nothing. A damaged segment is an error, and a sound store is never given up | `pemba chaos` and `TestStorageSeeds` |
| Floods, hoarders and large writes stop no node and unseat no leader | `pemba chaos` |
| The last release upgrades cell by cell | `TestRollingUpgrade` |

Not covered here: `pemba restore` under faults, the removal of client keys, cursors against newer tokens, the budget's figures in bytes,
power cuts on real disks, cells wider than two on real processes, and the race detector.

### Runs

| Seed | Commit | Run | Faults | Checks judged | Writes | Result |
|---|---|---|---|---|---|---|
| 12001 | d24921a | `pemba chaos`, 15 minutes, single calls, all 51 faults | 64 | 488,697 | 96,057 | Passed |
| 12002 | d24921a | Bulk calls, all but `large-writes` | | | | **Not judged**: the harness gave up, see below |
| 12003 | d24921a | The Go client, 20 faults of storage, floods and leaders | 60 | 511,567 | 96,430 | Passed |
| 12002 | b6b6a2c | The same arguments again | 100 | 488,277 | 97,036 | Passed |
| 12006 | b6b6a2c | 14 minutes, the Go client, all 51 | 79 | 478,202 | 90,758 | Passed |
| 12011 | d24921a | `keys`, 9 minutes | 48 | 32,293 | 26,083 | Passed |
| 12012 | d24921a | `imports`: four of 1.1 million rows, 10 kills of the command | 27 | 89,994 bulk calls | | Passed |
| 12013 | d24921a | `imports`: forty of 40,000 rows, 79 kills, 23 of them after the commit | 19 | 182,431 bulk calls | | The record held. `destroy-regions` twice waited in vain for a trim, since this client kept the log's default tail |
| 12012 | b6b6a2c | The same arguments again, 12 kills | 27 | 96,452 bulk calls | | Passed |

The simulation passed 69 seeds on d24921a (the first few from 120000, 121000, 122000 and 123000) and 48 on b6b6a2c (from 125000 to 129000, likewise), each in all three of its forms.
In `pemba chaos`, spared regions refused 86 of 1,257,720 checks.

Both clients were throwaway programs, on a local cluster under the faults of `pemba chaos`:

- `keys` shared and revoked, two tries at once through random nodes, and replayed the earlier request up to 290 s later, with the log trimmed to 20 s.
  40,004 repeats gave the first answer, 1,123 of them in the fifth minute, and 32,216 other bodies were refused. The log held each request once.
- `imports` put bans and their grants at opposite ends of a file, killed and resumed the command, and revoked a row before resuming. No banned user was allowed,
  no snapshot had a part of an import, Watch gave each once, and all exports agreed. Nodes missed imports, and fetched them.

### Found

| Found | Cause | Outcome |
|---|---|---|
| **`pemba import --overwrite --resume` undid a revocation** | The command removed its progress before it printed its result. One that died in between, as of SIGPIPE, left nothing to resume, so the next run was a new import. Random kills never hit that; reading the code did | 0eb2cd9 reports first. `TestAnImportThatCouldNotReportIsNotMadeAgain` failed before it. Refusing `--resume` without progress would break scripts that always pass it, and keeping the progress for good would make their next import do nothing |
| **In a mixed cluster, a large import stream through a new node stops every old node** | Since 217de2f a stream's record names the lists that it touches, in a format that 96acf78 refuses. CHANGELOG.md warns of it, but `TestRollingUpgrade` and docs/internals/testing.md expect such imports to work | With the old record built in by `-overlay`, the test passed, but each stream then voids all copies. Since f66e173 each node's receipt for its share says that it reads the new record, which costs no round trip, and the old one is written unless all do. The unchanged test passes (22,989 checks). An old node that is down throughout the import can still stop at it |
| `kill-migrating` could miss for two minutes, which ends a run unjudged | It watched for 1 s after the first segment, and a loaded node took longer to reach the chosen one | 0fc410a watches until the node serves. Nobody else has checked that change |

### Are the changed tests as strict?

| Test | Verdict |
|---|---|
| The store's model test | No. It excused expired entries and unknown tags in every list, and compared about 680 times where the old one did 1,140. Since 4760dc1 only the relations that get dropped are excused, over 24 seeds of 300 steps. It passes |
| The witness's watcher | No. It skipped the tokens of a large write's earlier messages, and only counted an import's rows. 9c0298f checks both, and a test spoils a stream in ten ways. Runs on d24921a had the looser one |
| `TestWatchNeverSkipsAnImport`'s successors | No. They lost a watch that is open before the import, a small import, and resuming from an import's token. 1bf6053 restores those, and adds an import that the history has dropped |
| `wantMended` | Yes. The older test remains beside it, and a planted refill in place of the fetch fails all four cases |
| The order of faults | Yes. Each is still played once before any is repeated, and named ones are now all played. But a seed from before 3452600 names another schedule, and on a loaded machine ten minutes may not reach all 51 |

### A second look

Another model-made review, at f66e173. Seed 13001 ran for six minutes and passed, with 200,281 checks judged, and reached 33 of the 51 faults, but not `kill-migrating`. It found 0fc410a as strict as before, and the
three tightened tests stricter. It reproduced the failures of storage seeds 13, 18 and 80, and found the test at fault in each: twice a removal that the harness had not synced, and once an ambush laid too late.
The last correction (b33b3be) also changed a random draw from one in two to one in three.

## 2027-01-05: the check repeated after the skeleton, the delta's files and the format gate

A model-made check, by an author of none of the code, on a shared and often overloaded machine. The first pass began on 352377b, and the second was on 35dbfe6,
after the last change to serving code. Seeds were fixed beforehand. **No promise was broken in either. Four runs of the simulation failed, through two mistakes in the test.**

### A second judge

A throwaway program drove `pemba local` (five regions, cells two to four wide) through `authzed-go` and the command line. It imported nothing of Pemba's, and had its own evaluator for
five variants of one schema. Its graph had 360 groups in 30 levels and 120 folders in 20, with cycles and bans, and 16 writers re-nested it throughout. Every node was busy, and was asked the moment that it came back.

Three schedules of faults ran at once. Two killed, paused, cut off, delayed, emptied and rolled back nodes. They also put one of a node's segments over another, put a peer's segment or delta file over its own,
and rolled back the folder of either alone. The third killed, paused, cut off, emptied and rolled back voters, mostly the leader, split off one or two regions, and killed every process.

| Promise | Judged by |
|---|---|
| P1 | Watch's log holds each acknowledged write whole, once and at its token, and nothing that was refused. Every node's export equals it at the end, as do five of earlier snapshots |
| P2, P4 | Each check's and each page's snapshot, against its token and the times of acknowledgements |
| P3, P5 | Each answer, against the program's evaluator. Each refusal of a read was `UNAVAILABLE` or `DEADLINE_EXCEEDED`, but for want of a schema around a restore |
| P6 | All of those, and no node ends by itself, gives up a sound store, or stays unhealthy for two minutes |
| The skeleton is exact across imports and schemas | Imports hung chains of groups and folders, and bans, on the hot graph. The schema changed every 10 s or so, which often moved lists |
| A repeat under a key applies nothing | Writes, deletions, schemas and imports were repeated at any age, quoted or not, and had to give the first token and count |
| `pemba import` is one commit | It was killed and resumed, and resumed again after success, over rows that were being revoked |
| A deletion by filter wins over rivals, and is whole | Six writers kept matching it, across elections. Its record is exactly the matches just before. It was aborted only in the runs that began on 4706286, six times in each |
| Preconditions hold at the head | A register that three clients swap |
| Later pages are fresh, and repeat and skip nothing | Each page went to another node, some 6 s later. An id that was allowed at every revision meanwhile must be listed |
| Audit lists every change. Undo skips what was named since | Ranges against the log. Each undone row was last named by the undone write |
| A limited key stays limited | Calls beyond it, at nodes in every state, never succeed or reach the log |
| A restore is one commit, and undoes no write | 520,000 rows or more, beside the writers, with the command, nodes and then every process killed. Any answer must be that of the backup and the acknowledged writes |
| An upgrade is safe in any order | From 4706286, in a random order, with disks lost on the way, and a node paused, one delayed and one killed as the format rose |

Two planted bugs tested the judge, for 40 s each. Holding checks before an import whatever their token gave 10 breaches of P2. A skeleton that ignores imports gave 18,952 wrong answers.

### Runs

All passed. Each cell gives the seed, the faults and the checks judged.

| Run | First pass | Second pass, on 35dbfe6 |
|---|---|---|
| All of the above but restores and upgrades, 8.5 minutes | 14011: 188, 3,293,122 | 14021: 199, 3,793,441 |
| The upgrade, whose 25 restarts count as faults | 14012: 52, 1,001,011 | 14022: 53, 1,079,728 |
| The restore | 14013: 21, 138,478 | 14023: 25, 212,380 |
| Up to 2.5 million more updates, with `--memory 16MiB` | 14014: 39, 440,156 | 14024: 39, 504,967 |
| Conditions and expiry on edges, and chains of groups that come and go | 14015, on c74910d: 76, 876,818. 14016, on 604f03c: 134, 1,652,070 | 14025: 62, 986,003 |
| `pemba chaos`, 10 to 12 minutes | 14001: 69, 411,879. 14003, on 7108aff: 66, 325,668 | 14002: 66, 359,664 |

The second pass also judged 14,470 pages, 6,414 repeats (68 after over 7 minutes), 1,157 deletions, 407 audits, 5,633 undone rows and 18,661 refusals of limited keys.
The tests of `.ci/upgrade` passed on 7108aff.

| The simulation | Seeds | Runs | Failed |
|---|---|---|---|
| 352377b | 10 each from 140000, 141000 and 142000, and 20 from 143000 and 144000 | 264 | 2 |
| 7108aff | 30 each from 145000 and 146000 | 226 | 2 |
| 604f03c, the skeleton's alone | 70 each from 147000, 148000 and 149000 | 105 | 0 |
| 35dbfe6 | 36 each from 150000, 151000 and 152000 | 405, with 3,020,132 checks | 0 |

| Failure | Cause | Outcome |
|---|---|---|
| Storage seeds 140003 and 144016-delta: a deletion "refused for a condition that held" | A schema that dropped its relation had been saved, and the reply lost. The refusal was right | b4d2977 asks the log's schema, and excuses the refusal only if the relation was missing during the call |
| 145020-delta and 146000-delta gave up unjudged | They waited for a file to be begun inside `Sync`. A whole run began 32, and 20 of those elsewhere in the same function | 604f03c takes any caller. A seed no longer guarantees that cut under `Sync` itself. 32 such runs passed |

Another model-made review read both changes, and found them as strict but for that.

### The reported faults, again

Each was redone through the binary, in both passes.

| Report | Now |
|---|---|
| One segment copied over another | The lone node refuses, fails its health check, and status says to restore |
| A restore beside writers, `lease(expiration)`, the header, old tokens | As documented |
| The lone voter's clock steps 31 minutes in an import | 16 imports, each with a step at a random moment: all whole. That may miss the window, which the simulated test aims at |
| An old snapshot's ban, after its relation is dropped | Still denies |
| A missed part with a long-expired row | Denies. The script shows the fault on 4706286 only once history has been swept: its first two forms passed there too |
| Repeats: quoted, of imports, `--resume`, and 23.5 h later by the log's clock with the voter killed | Nothing comes back. Reuse gives 422, and an empty key 400 |
| Page 2 after a revocation; a cut pipe; a cut key file; a stored dead ban | Not listed; refused; refused; named by status |
| A keyed write with a new node and a new leader | Saved, and every process lives |
| 1,500 idle clients with 1,024 descriptors | Imports and checks go on |
| Status on a node that lags 1.6 or 3 s, and as voters restart | It blames the node's link, and never advises `override` |

### Are the changed tests as strict?

| Test | Verdict |
|---|---|
| The simulation's ambushes, storage faults and judge; `storefault`; the nemesis | Yes, and they add faults. Seeds that lose segments now draw another schedule |
| The witness's graph | Yes. It is deeper, and keeps every earlier edit |
| The store's model test | Stricter: ranges before a change of schema are no longer excused |
| `round_test.go`, `starting_test.go`, the property test's shapes | Yes, for the design that replaced questions and closures. Every answer is still compared. A stuck joiner may hold back for 6 s, where one in a quiet region had 3 |
| The undo's race, with `AllowSkips`; three tests kept off the real clock; SIGINT in cleanup | Yes. Their assertions are unchanged |
| The long lookup | No: it stopped counting, so an unknown id passed. 75927f7 refuses one |
| `TestRollingUpgrade` | Stricter on refusals, keys and pages. But it now starts at 4706286, so no real cluster migrated data of 96acf78, or was killed in that. 7108aff does both, without load |

### Not covered

- A memory cgroup, power cuts on real disks, the race detector, and cells wider than four.
- Slowed writers, barely: one write in the first pass was refused for debt, and none in the second. How much the others waited was not measured.
- A skeleton of millions, or one known to be over its budget, on real processes. Sweeps of history and a trimmed log were left to `pemba chaos` and the simulation.
- An infinite number in a backup, status's p99 and its page, and a key that is a real day old.
- A new secret that is cut after its sixth character still loads, as docs/keys.md says.
- `pemba chaos` itself still has no restore, audit, undo, paged lookup or limited key, and the program that had them is not kept.

## 2027-01-07: the check repeated on the round of fixes

All of these ran on one machine, beside other work.

| Test | Commit | Result |
|---|---|---|
| An independent judge, model-made, in all its modes: 16 runs, 185,000 writes and 2.1 million check results | 2f9c8f3 | No lost write or wrong answer. It caught 14 planted lies of 14, and found [a replaced voter that ran on](bugs/woken-voter-never-stops.md). One run on starved cores did not recover in 90 s, and was not repeated |
| `pemba chaos --for 60m --seed 1`, on eight cores | 2f9c8f3 | [Failed](bugs/large-writes-stop-small-nodes.md), and was stopped after 20 minutes |
| The same | 545a1a3 | No promise was broken in 294 faults, with 1.2 million checks compared. That commit lacks the later fixes to the voters |
| The judge: three runs without an upgrade, and one from 0d57b4c | 40ee71c | The three passed. The fourth found [an old node's writes](bugs/old-node-writes-after-the-rise.md) |
| The judge: one run without an upgrade, and two from 0d57b4c | 8d1e8e9 | The first passed. The others failed, as below |
| About 690 seeds each of `TestSeeds`, `TestVoterSeeds`, `TestCostSeeds` and `TestMoveSeeds`, from 1000 and from 1500 | 8d1e8e9 | One failed, as below |

The judge's two failures had three causes.

- It looks for a change of schema to find where the format rose, which the rise to format 3 does not make. So it held later deletions to 0d57b4c's way of counting rows that expire, and excused more than it should. With the rise found from the tokens, the first record's writes pass. The second was not judged again.
- A leader that still ran 0d57b4c was paused, and then stamped two writes with [an old time](bugs/expired-grant-allows.md). A cluster has that release's bugs until its voters are upgraded.
- A `voter remove` lost its leader but took effect. Its repeats said that there was no such voter, which the judge took for a failure.

Seed 1582 of `TestSeeds` fails in about one run of six, and in none of 24 on 2f9c8f3: a write took 3.1 s after the leader was killed, where 3 s are allowed. A trace showed that the log took writes again after 0.74 s.
The test times a write of the schema, and that lost two attempts to the load's own schemas, so it was replaced by a looser one. That was wrong: [the node was at fault](bugs/retry-takes-two-trips.md), and the first test is [back](bugs/election-timed-with-rival-schemas.md).

The judge allows two things that concern rows which expire between a request's read and its commit. A partial deletion may then count fewer than its limit, and an undo may judge expiry at any time during its call.

## 2027-01-07: the check repeated after the fixes to accepted losses and changes of members

| Test | Commit | Result |
|---|---|---|
| The judge, now with the rise to format 3, operators' commands, dropped types, limited keys and Expand: about 50 runs, 233,000 commits and 2.3 million check results | e8a3d59 | No lost write or wrong answer. It caught 20 planted lies of 20, and found [a wrong count in status](bugs/status-counts-removed-voters.md) |
| `pemba chaos --for 60m --seed 2`, on eight cores | e8a3d59 | One of 293 faults failed, by [a mistake of the test](bugs/chaos-blamed-a-flood-for-a-handover.md) |
| The same, with that mended | 8e4d86c | No promise was broken in 287 faults, with 1.2 million checks compared. That commit lacks the last fixes to the voters, Watch and full disks |
| 125 seeds each of `TestStorageSeeds` and `TestSkeletonSeeds` | e8a3d59 | All passed |
| About 128 seeds each of `TestSeeds`, `TestVoterSeeds` and `TestCostSeeds` | 3e79e00 | Two failed: one by [slow retries](bugs/retry-takes-two-trips.md), and one by [a mistake of the test](bugs/election-timed-with-rival-schemas.md) |
| About 497 seeds each of those and `TestMoveSeeds` | 3619180 | One failed, as below |
| The judge: six runs, three of them from 0d57b4c | 3619180 | Two passed. Four failed on undo alone, as below |
| 24 of the earlier testers' scripts, for the parts that had changed | 3619180 | All passed |

The judge holds an undo to the rule as it was before [lifted bans were counted](bugs/undo-part-of-a-change-drops-ban.md), and has not been brought up to date.
In all 15 commits that it faulted, the undo had skipped rows that the old rule restores, and had changed none that it leaves. Seven more were previews, refusals or empty undos, whose rows were not examined.

In seed 5230 of `TestSeeds`, a write of the schema took 3.3 s after the leader was killed, where 3 s are allowed. An import committed meanwhile, but a later trace cleared it. The cause was that [each retry took two trips](bugs/retry-takes-two-trips.md), which is fixed.

Reading the code behind a promise again found far more than random faults did. Most finds were in `--accept-loss` and in changes of the voters, and each of the first three testers of those found a way round the fixes before. The fourth, with 20 minutes, found none.

## 2027-01-07: the simulation, with its timed writes as strict as at first

| Test | Product | Result |
|---|---|---|
| 150 seeds of `TestCostSeeds`, from 7000 | With [retries of one trip](bugs/retry-takes-two-trips.md) | Seed 7040 found that [a hung disk could stop elections](bugs/hung-disk-stops-elections.md), which is fixed |
| 61 seeds of `TestSeeds`, from 7000 and from 7200, each in both variants | The same | Seed 7230 found [a check that waits after an import](bugs/check-waits-for-owner-after-import.md), which is open |
| 115 seeds of `TestCostSeeds` and 190 of `TestVoterSeeds`, from 8000 | With the fix to elections too | All passed |

Both failures also show on a2c26f8. No timed write failed but those of seed 7040.

## 2027-01-07: the last check of the round

| Test | Commit | Result |
|---|---|---|
| All 101 of the earlier testers' scripts | a2c26f8 | 99 passed. `zed-resume` gives flags that the manual no longer does, and `largest-integer-refused` expects a number to pass that would be rounded |
| 26 of them, for the parts that had changed | 25661ae | All passed |
| The judge, with its model of undo written again from the manual, and with restores and faults in the key file: about 25 runs | a2c26f8 | No lost write or wrong check. It found [a missed round](bugs/undo-misses-earlier-round.md) and [a key that outlived its removal](bugs/busy-key-file-keeps-removed-key.md) |
| The judge in all nine of its modes | c7b7145 | All passed, and it caught every planted lie |
| The judge: changes of members, two upgrades from 0d57b4c, and two runs with damaged disks | d20bf96 | No promise was broken. But in one record it missed a planted lie of 29, about an undo, and we did not find out why |
| `pemba chaos --for 60m --seed 3`, on eight cores | 1dc97ba | No promise was broken in 286 faults, with 1.3 million checks compared. That commit lacks the copying of the trail and the later fixes |
| `pemba chaos --for 15m --seed 4`, with 15 kinds of fault that mostly strike voters | 25661ae | No promise was broken in 96 faults |
| About 185 seeds each of four simulations, and 92 of the other two | 13fb35f and 1dc97ba | Seed 9162 of `TestSeeds` failed: a check missed its deadline beside an import, which looks like [an open bug](bugs/check-waits-for-owner-after-import.md) and was not traced |
| The README's two commands, from a fresh clone on two cores | 1dc97ba for the tests, 23c2240 for the demo | Both passed. The tests took 9 minutes |

`.ci/run` on ten cores of a busy machine failed at 25661ae, in `TestChaosOnSegments` under the race detector. Two nodes fell behind the log and stayed behind for two minutes.
The witness's own Watch also fell behind the trimmed log, after which it judged by a log that it lacked, and reported wrong answers and lost writes.
On four cores, ea43b47 and a2c26f8 both fail in that way, in the same fault, and on one core both fail before any fault. In the run whose logs we kept, each answer that it printed was from after the Watch's end.
So we take it for a lack of processors, and left the test as it is. A witness that has lost the log should say only that.

About ten of the bugs that testers found in this check had come with the fixes just before them. The worst were two attempts to spare a stranded node its restart: each let nodes write to a copy of the log, and both were undone.
The last fixes, from 909c873 on, have had their own tests and the finders' scripts, but no further tester.
One lead was left: after a flood of keyed writes had filled a lone voter's small disk, no space came back in 400 s, and clients that kept retrying took 2.7 KB more each second.

## 2027-01-08: slow parts, terms and the faster paths

A tester (a model) that had written none of the code listed the manual's promises since 0388a78, and extended the judge to these:

| Promise | How the judge checks it |
|---|---|
| No answer is wrong because a part is slow | A node, a voter, the leader or a region gets delay, loss, a narrow link, a slow disk or a stuttering CPU. A quarter of the faults are still kills, cuts and lost disks |
| A mixed cluster answers rightly, and keeps its format | Half of the voters and half of the nodes stay on 0388a78 through all the faults. The format must end at 3, and at 4 after a whole upgrade |
| Tokens outlive elections, and a joined one stands for its newest part | A sixth of the reads with a choice send the first or last tokens of up to three terms. Each term must be one stretch of the log in all tokens seen, until terms are merged |
| The Go client keeps P2 to P4, and calls `done` once | Sessions, generated stubs, and bursts of `Start` that mix tokens, consistencies and contexts in one message |
| Watchers that share a read skip nothing | As before, now with up to nine filters each |

Two runs at a time shared four cores of a machine whose load was 90 to 230. So the rates are low, and no run judged how soon a slow part is left.
Each still required every node to serve within 90 s of each repair. An answer below is one check's result. Lookups, reads, watches, audits and undos were judged too.

| Commit | Mode | Faults | Commits | Answers | Verdict |
|---|---|---|---|---|---|
| 6c95877 | faults, before the extensions | 28 | 6,806 | 148,073 | Passed |
| b6c24f7 | slow | 13 | 8,514 | 220,878 | Failed on a voter's removal alone, as below |
| 290d395 | half upgraded | 41 | 5,177 | 104,984 | Passed |
| 51ef050 | trim | 46 | 2,535 | 92,075 | Passed |
| 51ef050 | fast | 13 | 57,969 | 53,420 | Passed |
| 7011ab5 | half upgraded, slow | 27 | 5,063 | 123,108 | Passed |
| 7011ab5 | elections, with 98 terms | 92 | 5,319 | 115,731 | Passed |
| 87766d7 | upgrade from 0388a78 | 42 | 7,298 | 169,000 | Passed |
| ac232a3 | slow, with the seed that had failed | 28 | 4,116 | 110,914 | Passed, and caught 12 planted lies of 12 |
| de09b1d | slow, in five regions | 24 | 4,621 | 161,449 | Passed |
| ca514ed | faults, one schema, with `-tags invariants` | 28 | 8,596 | 147,363 | Passed |
| dd5c023 | fast, one schema | 12 | 57,918 | 59,524 | Passed |
| 84f8436 | trim, slow | 31 | 3,919 | 157,985 | Passed |
| c136682 | faults | 47 | 4,825 | 133,142 | Passed, and caught 12 planted lies of 12 |
| c136682 | fast | 9 | 49,203 | 24,953 | Passed |
| b9d9a23 | half upgraded, slow | 27 | 4,871 | 126,195 | Passed |
| b9d9a23 | upgrade from 0388a78 | 47 | 8,165 | 183,059 | Passed |
| b9d9a23 | slow, in five regions | 21 | 4,088 | 110,979 | Passed |
| b9d9a23 | half upgraded | 17 | 3,653 | 67,858 | Passed |
| b9d9a23 | trim | 36 | 5,610 | 196,572 | Passed |
| b9d9a23 | elections, with 69 terms | 66 | 5,669 | 150,250 | Passed |

Every commit here has history files. Writes travel in batches from 290d395 on, and checks are decided in batches in every run after 7011ab5. Only b9d9a23 has the dispatcher, and we did not look whether any list was widened.

The failed run showed two faults. `pemba voter remove` [reported a refusal, and the removal then committed](bugs/refused-removal-takes-effect.md), which is fixed.
The judge then repeated the command for 90 s, since it did not know that "there is no voter named" means that the work is done. It now takes that as it does for nodes, and the voter must still be added again.

`TestASlowLeaderLosesTheLeadUntilItHasProvedItself` failed once, and a shortened copy of it in 2 of 87 runs, by one term too many. The best placed voter had lacked the last entry, so another won, and handed over by choice.
That is as designed, and the slowest write took 2.3 s of the 3.5 s allowed. The test now allows that one handover if the winner is not on probation, and no other term. Its copy then passed about 230 runs, two of them with a handover.

Reading the write lanes, the check stream, shared watches, history files and the skeleton's keeper found no fault.
The judge did not find the ban that a very small skeleton could miss, which a reviewer found (59b41a0), though five of these runs had that code. It has no copies of whole clusters, steps of clocks, limited keys, restores or power cuts.

### Chaos on the ported code

`pemba chaos --seed 90117 --for 13m` on b9d9a23, on four cores of a busy machine and without TLS, played 59 faults, with the floods and 12 slow ones. No promise was broken in 447,327 compared checks and 176,507 writes.
Under the slow faults no sound region refused a check, and writes paused for at most 3.0 s.

**One `split` paused writes for 4.9 s, and the three sound regions refused 9 of 4,312 checks.** Their voters took 3.9 s to elect. It began just after `lossy-leader`, whose victim had the longest log of the three.
A lost packet stalls its connection for up to 6.2 s, so we think that one of that voter's was still stalled, but did not prove it. It did not come back:

| Runs | Longest pause |
|---|---|
| 5 of `lossy-leader` and then `split`, on 47a0343 | 1.65 s |
| 13 of `split` on 47a0343; 14 on 0388a78 | 2.00 s; 1.85 s |
| 42 simulated splits, 28 of them just after a slow or lossy leader | 2.0 s |

## 2027-01-08: subproblems, shared loads, the proxy, covers and continuous backups

A tester (a model) that had written none of the code listed the manual's promises since e274ec0, and extended the judge to these:

| Promise | How the judge checks it |
|---|---|
| Answers are the same without a skeleton | Nodes get 1 or 2 MiB, and more groups than fit. They restart on their saved halos, on older ones and on other nodes'. The metrics must show that subproblems were asked, or that homes answered |
| A shared load is one commit, made once, and never lost | Up to three commands share each load, and are killed and run again. The first load meets lost disks too. Earlier parts hold rows that later ones must replace |
| The promises hold through the proxy, under the caller's own key | Three proxies have a routing key. Calls use six keys, and each beyond its key's rights must be refused. Every episode pauses a node or loses a region |
| A cover leaves out nothing allowed, and an exact one holds nothing else | The judge evaluates every resource of the type at the cover's snapshot. It evaluates filters and counts too |
| A continuous backup restores any write's moment | The command is killed about every 12 s. Four moments are restored into new servers, whose rows and schema must equal the record's, and which must refuse a later token |
| After a demotion, one voter at a time can restart | A minority of regions is lost until a voter is demoted. The others restart on their own, old and empty disks, and a write must succeed within 30 s of each |

Two runs at a time shared four cores of a busy machine, so the rates are low. An answer is one check's result. **No run found a wrong answer or a lost write.**

| Commit | Mode | Faults | Commits | Answers | Notes |
|---|---|---|---|---|---|
| b112348 | no skeleton | 51 | 2,251 | 52,964 | 295,932 subproblems; 19 restarts with a saved halo |
| b112348 | loads, covers, backup | 12 | 1,684 | 46,702 | Failed only because the judge gave its proxies ports that were in use |
| b112348 | long outages, backup | 19 | 3,882 | 161,787 | 2 demotions; caught 15 planted lies of 15 |
| b112348 | proxy | 21 | 2,863 | 112,077 | 19,481 reads through a proxy; 4,607 forbidden calls refused |
| b3547b4 | homes | 48 | 5,967 | 71,060 | 6,880 searches. Failed only because the judge sent filters of over 10,000 ids |
| b3547b4 | loads, backup | 47 | 3,385 | | 15 loads, 105 commands killed. Out of time: of the reads, only exports and restores were evaluated |
| b3547b4 | half upgraded, no skeleton | 39 | 4,524 | 95,568 | Failed only because the judge did not know that a mixed cluster refuses covers |
| b3547b4 | covers, proxy | 33 | 2,355 | 80,590 | 103 covers, 69 filters, 59 counts |
| b3547b4 | long outage of two regions of five, loads, backup | 16 | 1,788 | 104,586 | 1 demotion; 9 loads |
| 0aba1b5 | upgrade from 0388a78, no skeleton | 33 | 2,200 | 34,917 | 28,774 subproblems |
| 0aba1b5 | homes | 29 | 3,353 | 75,094 | Only 40 searches, so later runs rest before each episode |
| 63f4db2 | homes | 9 | 3,024 | 76,009 | 7,913 searches |
| ca6d662 | no skeleton | 25 | 2,347 | 52,065 | 305,097 subproblems |
| ca6d662 | loads, backup | 21 | 2,766 | 78,507 | 12 loads, 70 commands killed |
| ca6d662 | proxy | 10 | 5,111 | 114,326 | 18,122 reads through a proxy |
| ca6d662 | covers | 20 | 1,806 | 45,468 | 83 covers, 12 of them of over 2,000 folders |
| 482f380 | half upgraded | 18 | 5,720 | 95,696 | |
| 482f380 | long outage, backup | 9 | 1,726 | 68,528 | 1 demotion |
| 482f380 | trim, no skeleton, backup | 36 | 1,904 | 61,346 | 8 times the log since a saved halo could not be read |
| 482f380 | slow, no skeleton, proxy, loads | 21 | 1,616 | 50,631 | |
| 0328bd2 | fast | 16 | 44,593 | 34,593 | |
| 0328bd2 | homes | 1 | 1,435 | 28,046 | No verdict, as below |

The runs on b3547b4 and 0aba1b5 had invariants on. Each run with a backup restored four moments.
To prove the judge, we built a node that does not doubt the lists which the log has changed since its halo was saved. The judge found 931 wrong answers in that run.

**In the last run no home answered.** Nodes found the groups tangled after 20 s, and had referred no check when the run ended 80 s later. At 65 s, 11 of the 12 were warming, which labelling counts as.
The groups never stopped changing, and a simulation showed that this alone [kept labels from settling](bugs/labels-never-settle.md), which is fixed. The `fast` run was taking the same cores, which may have been a cause too. After the fix the same seed passed, with 3 faults, 68,054 answers and 4,659 searches, but with no other run beside it.

Reading the halo, its file, subproblems, homes, covers and the proxy's keys found no fault. The judge has no halo of another history, no `backup --part`, no restored keys or trail, and no stopped clock.

### Are the changed tests as strict?

| Test | Verdict |
|---|---|
| client `TestChecksLeaveASlowNodeAndReturn` | Stricter about the return, but **weaker** in two ways. It had come to make 80 checks before the fault, so it no longer covered a node that is slow from a client's first check. It would also have passed with a share of none. It now refuses that, and `TestChecksLeaveANodeThatIsSlowBeforeTheFirstCheckAndReturn` restores the old workload, and demands an eighth of the checks where the old test demanded 8%. Both passed 20 runs |
| proxy `TestCallersThatEachWaitForAnAnswerAreNotHeldBack` | Stricter. One caller's 200th check had to be prompt. Now three quarters of every caller's next 100 must be |
| check `TestOverAThousandChecksMayWaitForAnImport` and its neighbour | As strict. The assertions are the same, and the asker now always owns both ends of the check |

## 2027-01-08: imports that are read ahead, and shared gates

A tester (a model) that had written none of the code read the changes since 7574183c, and extended the judge. Its new imports have 137,000 rows, some of which grant, ban and nest existing objects. Other clients revoke and check those rows around each commit,
and a node's log must show that it read one ahead. The judge also has AuthZEN evaluations, extended ids and nodes with one thread. Four of its 31 kinds of run use a build with invariants and lowered thresholds, so that overlays come often.

| Commit | Runs | Faults | Commits | Answers | Runs that did not pass |
|---|---|---|---|---|---|
| 7cdaa14b | 34 | 640 | 89,797 | 1,904,215 | Two missed the limit on recovery. Three never reached the path that they are for |
| b2b40a1a | 31 | 656 | 158,389 | 3,072,832 | Three found the fault in undo below. One ran out of time while lies were being planted in its clean record |
| That, with the merging of imported lists | 6 | 200 | 29,258 | 780,511 | |
| e5502d90 | 4 | 127 | 24,226 | 689,334 | One ran out of time in the same way |

**No run found a wrong answer to a read, or a lost write.** On b2b40a1a, 53,228 calls were judged only for freshness, for lack of time. Two faults were found and fixed:

- Reading found that [a check could miss an import while subjects were shed](bugs/shedding-drops-overlay-first.md).
- The runs found that [an undo which raced a change of schema put back rows that it should skip](bugs/undo-judges-bans-by-old-schema.md).

**The two slow recoveries** were the runs without a skeleton, whose nodes did not all answer within 90 s of a repair. The machine's load was 240 on 32 cores.
We then ran both seeds on 7574183c and 7cdaa14b side by side. Each cluster's 12 nodes got about 2 cores while up to 22 threads waited, and the worst recoveries took 35 and 33 s.
So we take the cause to be a lack of CPU, which we did not measure in the runs that failed.

Batches also agreed with the reference under about 18,000 random schemas of nested gates, with long runs, conditions and cycles. [The changed tests](replaced-tests.md) are as strict.
The judge has no Grants, quotas, or AuthZEN searches and batches. No run was seen to shed subjects that had an overlay.

## 2027-01-09: after the fixes of de224f49's faults

An independent tester (a model) taught the judge today's rules for undo and restores, and gave it new faults: lost unsynced writes, failing and full disks, damaged files, a minority of wrong clocks, and swaps of voters. Another ran it again after the last fixes. No violation was excused by a flag.

| Commit | Runs | Runs that did not pass |
|---|---|---|
| 84a0caa7 | 20 | Four by faults of the harness. Two upgrades, each on one undo |
| 0c2bd578 | 11, two of them upgrades from de224f49 | None. All 49 planted lies were caught |

**No run found a wrong answer to a read, or a lost write.** The judge was loosened for the two undos. One had run on a node of the old release, and the other skipped a row that was written already expired, which is the safe side.
The second tester found both defensible, and the first slightly wide, since it also excuses upgraded nodes until the format rises.

**Not explained.** One of the four, without a skeleton and on overloaded cores, also missed the limit of 90 s on recovery. In a third tester's run, one node ended with nothing in its log. Process ids were being used again within minutes, so another harness may have killed it.

## 2027-01-09: after the work on the sustained peak

An independent tester (a model) ran the independent judge on five regions and fresh seeds. The commit was 7dd2a78b, the last change to serving code. The runs had four cores, and CI ran beside them. These are all of its runs.

| Seed | Form | Single checks answered | Refusals | Slowest recovery | Verdict |
|---|---|---|---|---|---|
| 72022 | Two cells, on the earlier commit fdfdba2d | 61,107 | 413 | 4.9 s | Passed |
| 72002 | One cell | 63,895 | 444 | 7.3 s | Passed |
| 72010 | Two cells, and a rolling upgrade from 179c1c54, with a quarter of the members in each episode | 155,483 | 1,062 | 16.6 s | Passed |
| 72004 | Two cells. All 49 planted lies were caught | 74,020 | 380 | 3.1 s | Passed |
| 72008 | One cell, with `-outages` | 120,986 | 607 | 4.4 s | Passed |
| 72014 | One cell, with `-mode trim` | 98,297 | 619 | 3.1 s | Passed |

No run was repeated. The same tester [tried the index of keys, the skeleton, merges and teams](checking-keys-skeletons-and-merges.md) with checkers of its own.

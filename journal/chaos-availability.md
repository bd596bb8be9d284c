# What `pemba chaos` may excuse

**The problem.** It took none of the newer calls, and judged refusals only under slow faults. A region that refused everything while another's node was down would have passed.

**The calls.** Each new call reuses a judge that was there. Changes and the Go client's retried writes swap registers, so they must be linearizable, and be in the log once. Each is then looked up in the audit trail.
Covers, grants, filters with an assumed ban, and checks over HTTP and AuthZEN are compared with the reference. Together they add eight calls a second. Undo, backups and restores are still left out.

**The refusals.** A fault excuses those of the regions that it struck, until 10 s after convergence. If it struck a voter, it also excuses calls that need the log, for 5 s after the strike and again from its repair.
One that strikes most voters, or every region, excuses all. That is looser than the promises for a node's own region, whose other cell should answer.

**Runs**, on five cores of a busy machine that also compiled and ran other tests. Neither had a wrong answer or a lost write, and neither passed.

| Run | What it reported |
|---|---|
| Seed 1, 11 minutes, 55 faults | A refusal by the Go client, which was a failed precondition after a try of unknown outcome. That no longer counts. Also a change of leader in `flood`, which was an orderly handover to a voter that was 20 ms better. That older check is unchanged, and may fire again |
| Seed 3, 17 minutes, 65 faults | A read that had only the last 40 ms of a write's deadline. That no longer counts. Also a fully consistent check that was refused in `reseat-leader`, sent 5.1 s after the strike. Its node's reads had just been taking 6 s, so it may have been starved, but that is not shown |

Three later runs had the same five cores, and again no wrong answer or lost write.

| Run | What it reported |
|---|---|
| Seed 11, 25 minutes, 101 faults, at 7b395a19 | Nothing |
| Seed 12, 35 minutes, 130 faults, at daa7ce6d | 1,207 refusals and two long pauses. Those that it listed came as [emptied voters were refilled](bugs/refill-unseats-leaders.md), first in `reseat-leader`. So seed 3's refusal was probably that fault, and starvation a wrong guess |
| Seed 12, 20 minutes, 81 faults, at c235ea2c, with that fixed | Nothing |

Two longer runs followed, on those cores. Neither found a wrong answer or a lost write, and neither passed.

| Run | What it reported |
|---|---|
| Seed 21, an hour, 216 faults, at acc47b61 | 1,285 refusals, and in `large-writes` five nodes that stopped serving and a change of leader. In its last eight minutes every node [kept reading its skeleton](bugs/unfit-subjects-reread-skeleton.md). Only three nodes' final contents were compared: other tests starved the check, and its snapshot left the history |
| Seed 21, 46 minutes, 170 faults, at bbba6f72 | 30 refusals. The 20 that it listed were [in `hoard`](bugs/exports-delay-other-regions.md), as in the first run. One node stopped serving in `large-writes`, which was not traced. Every node's contents were compared |

Short runs of `large-writes` also reported two orderly handovers, which followed such refills. Two clusters at once on those cores both stopped serving in `large-writes`, which was not traced.

One more hour had three regions of three nodes, and four cores that also ran other tests. It was seed 8701, with 241 faults, on the code from just before [replicas](replicas.md). No answer was wrong and no write was lost, but it did not pass.

| What it reported | Cause |
|---|---|
| 139 refusals. The 20 that it listed were in `hoard` | [Exports delay other regions](bugs/exports-delay-other-regions.md), again |
| A change of leader in `large-writes` | An orderly handover to a voter that was 60 ms better. That voter had lost the lead in the fault before, and the handover came 29 s after its return, which fits a probation of 30 s. The judge waits only 5 s for a steady leader |

The judge was left as it is. To wait out every probation, of up to eight minutes, would leave an hour with far fewer faults, and to excuse such a handover would be less strict.

**With eight cores of its own**, the run had five regions of three nodes. The machine's other cores were crowded, and in one sample the host withheld 27% of the eight's time.

| Run | What it reported |
|---|---|
| Seed 107907, an hour, 240 faults, on version 8 before its last fixes | No wrong answer, no lost write and no unexcused refusal. One node stopped serving in `large-writes`, as it [tried its subjects again](bugs/retried-subjects-send-clients-away.md) |
| Seed 4417, 7 minutes, 27 chosen faults, with that fixed and [calm handovers](bugs/handover-falls-into-a-flood.md) | Nothing. It was too short for the subjects to outgrow their room |
| Seed 222883, an hour, 255 faults, with most of the later fixes, on eight cores of a machine that was otherwise full | No wrong answer among 1.2 million compared, no lost write, and no node that stopped serving. It failed for five checks that were refused with no excuse: two during `lossy-voter`, and one each at 1,537, 2,667 and 3,089 s. They fit [a fault of the load generator](bugs/chaos-counted-unsent-checks.md), which was then reproduced and fixed |
| Seed 178186, an hour, 260 faults, with only that fixed, on the same cores. The seed was drawn at random among those that send single checks, as the last did | **It failed**, for one [change of leader in `flood`](bugs/leader-waits-for-calm.md), whose cause was then fixed. No wrong answer among 1.2 million compared, no lost write, no node that stopped serving, and no refusal without an excuse. No hour has been run since |
| Seed 178186 again, 25 minutes, 107 faults, with that fix and others | Nothing. It reached the same flood, but other voters led before it, so it does not show that the fix was what helped |

The first hour's refusals could not be read until its end. A run now prints each one that no fault excuses after the fault in which it came, and its report lists them all. A run that ends with an error also keeps its logs and its report. No rule changed.

**The simulation** now takes HTTP, AuthZEN, the Go client's retries and the audit trail, in `TestWaySeeds`. At first it passed with the client's idempotency keys taken out, since its faults seldom left a write in doubt. With that client's connections cut every 3 s, all four seeds caught it.

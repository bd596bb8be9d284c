# Each step beside its limit

This page gathers what the work after 0d57b4c gained and what it did not. A *limit* is the cost of a throwaway program that does only that step, or arithmetic where a linked entry says so.
The throwaways leave out conditions, history, deadlines and budgets. Most runs were short and on shared machines, so trust only figures that were taken side by side. The linked entries have the methods and commits.

## A check

| Step, µs of CPU | 0d57b4c | Now | Limit | Ratio |
|---|---|---|---|---|
| [The port](../event-loop.md#on-a-quiet-machine), 16 connections, 20,000 calls/s | 49 | 13.5 | 11.9 | 1.1 |
| The same at 100,000 | 12 to 23 | 6.1 | 4.0 | 1.5 |
| 2,000 connections, 20,000 calls/s | 56 to 59 | 25.6 | 19.1 | 1.3 |
| The same at 100,000 | 28 | 20.5 | 9.6 | 2.1 |
| [Evaluating](../batches.md) `quillhouse` | 6.8 | 2.4 | 0.65 | 3.7 |
| `roles` | 11.4 | 4.4 | 2.1 | 2.1 |
| `library` | 12.9 | 4.9 | 2.2 | 2.2 |
| `mesh` | 15.4 | 6.0 | About 1.1, by arithmetic | 5.5 |
| The whole node, offered 350,000 single checks/s with their writes (below) | 13.4, saturated | 9.2 | About 2.3 | 4.0 |
| [The proxy](../proxy.md#where-it-ended), at 50,000 checks/s | | 7.6 | Not measured | |

Only the whole node's figure for 0d57b4c was taken beside today's.

| Change | What it gained by itself |
|---|---|
| [Holding the answer to grpc-go's bandwidth ping](../event-loop.md#what-each-change-gained) | Half the packets, and a tenth of the port's CPU |
| Our own poller, with a tick of 1 ms under load | From 44 to 15.5 µs a call at 20,000/s. It costs about 1 ms at the median |
| Peeking at a socket | A third of the node's packets, and no CPU |
| Refusing a flood on its headers | From 1.7 to 0.9 µs a refusal |
| [Checks that advance 64 at a time](../batches.md), with subjects in the graph | `quillhouse` from 6.8 to 3.2 µs, and `roles` from 11.4 to 8.3. `mesh` got worse, from 15.4 to 19.8 |
| Slabs on huge pages | `quillhouse` from 3.2 to 2.6, and `mesh` from 19.8 to about 10 |
| Smaller marks for a search from both ends | `mesh` to 7.8 |
| A bit for "has links", and a bound on the descent | `quillhouse` to 2.2, and `mesh` to 7.3 |
| [One dispatcher for rounds](../rounds.md#what-each-change-gained) | 1 to 6% more checks a CPU-second in a cell of four |
| Raw system calls between peers | 11 to 24% of a node's CPU |
| [Subproblems](../subproblems.md#what-it-gained), where the skeleton does not fit | Checks within two rounds, from 57% to 100.00% |
| [The proxy](../proxy.md#where-the-time-went) on one processor; then raw system calls | From 16.5 to 12.5 µs; then to 8.0 |
| [Waiting in the poller before each slice of background work](../governor.md#what-each-change-gained) | Beside eight scans, from every check failing to a p99 of 7 to 12 ms |
| [Extending the skeleton while it serves](../skeleton-tracks.md) | Through a new arrow, from 63% of checks failing to none |

## A write

| Step, µs of CPU at 20,000 writes/s | 0d57b4c | Now | Limit | Ratio |
|---|---|---|---|---|
| [The node that takes it](../write-batches.md#against-the-limits), beyond the port and following | 49 | 7.3 | 5 | 1.5 |
| The leader, which also receives a third | 46 | 14 | 4 | 3.5 |
| Each other voter, likewise | 36 | 8.4 to 10.1 | 3 | 3 |
| [The store](../merge-cost.md#each-step) of a node that owns all of it | 27 to 45 | 11.7, of which merges are 8.7 | 5 | 2.3 |
| A node that owns an eighth | 6 | 6.1 to 13.7, of which the store is 2.2 | 2 | 3 to 7 |
| `pemba serve` | 130 | 32 to 38 | About 15 | 2.3 |
| Three voters and three nodes | 389 | 114 to 118 | About 35 | 3.3 |

| Change | What it gained by itself |
|---|---|
| [A frame for each batch, and a callback for each write](../write-batches.md#what-each-change-gained) | Three voters from 98 to 51 µs |
| Entries every 20 ms on a busy log | From 47 to 34 µs. It adds 15 to 20 ms to a write above 6,000 a second |
| Runs of ids; decoding into reused memory; compressing once; a lazy index of keys | 1.2, 0.7, 0.4 and 0.4 µs |
| [The history as files](../history-files.md) | It ends compactions that took 15 µs a write from the fifth minute. Reading the distant past is slower |
| [No lists on disk](../merge-cost.md#lists-leave-the-disk) | From 52 to 30 bytes a relationship. Loading lists takes 229 ns for each, against 80 |
| Copying rows packed, and prefetching edits, measured together | The store from 19.5 to 11.8 µs |
| [A window that follows the log](../write-door.md#results) | Under a flood, from no write saved to 49,000 to 83,000 a second |

## What failed

| Attempt | Outcome |
|---|---|
| [Pooling reads behind Go's poller](../event-loop.md#what-each-change-gained) | No gain. The poller's wake-up for each packet is the cost |
| Ticking whenever two calls meet | Four callers that wait fell from 20,000 calls/s to 3,750 |
| The library's HPACK decoder | Up to three times the cost of a call |
| Doubling the top rate | It rose 1.4 to 1.8 times. The tail gives way with a core still free, and we do not know why |
| [Treating a prefetch as free](../batches.md#wrong-guesses) | Prefetches are a quarter of evaluation |
| [Pacing every sender through the proxy](../proxy.md#when-to-hold-a-check-back) | 16 callers that wait fell from 59,000 checks/s to 14,000 |
| Flow control alone against overload | No check was answered in time |
| [Keeping a processor free, or yielding after each slice](../governor.md#options) | Scans never ended; no steady gain |
| [Subproblems on `mesh`](../subproblems.md#where-even-the-nesting-does-not-fit) | 137 checks/s, against 134. A cell of small machines holds an eighth of the rate, and the goal was half |
| [Reading an import without giving way](../skeleton-tracks.md) | A worse collapse. An import of 5 million into `mesh` still fails 1 to 4% of checks |
| [Copying rows packed from one layer](../merge-cost.md#each-step) | Almost nothing, until every layer was copied from |
| [Denying an election's room to a flood](../write-door.md#results) | Failed checks rose from 0.5% to 23% |

## The whole node, beside 0d57b4c

[Performance](../../docs/performance.md#one-node) has every run of 307b95f against 0d57b4c. These are the medians of three runs of 30 s, on four cores with 20 million relationships.

| Offered, a second | Checks a CPU-second: 0d57b4c | Now | Ratio | Runs that held 10 ms: 0d57b4c | Now |
|---|---|---|---|---|---|
| 200,000 | 60,700 | 90,900 | 1.5 | 1 of 3 | 3 of 3 |
| 350,000 | 74,800 | 108,900 | 1.5 | None, and 17 to 27% failed | 1 of 3, and no check failed |
| 600,000 in bulk | 101,600 | 181,700 | 1.8 | None, and 32 to 43% failed | 1 of 3, and no check failed |

The run that held at the higher rates is the one in which the host withheld least CPU. That suggests the cause of the other two, and does not show it. The baseline and SpiceDB were not timed again.

### Large schemas beside checks

At cc892fb, `mesh` with 5 million relationships took 60,000 checks/s on four cores while WriteSchema was called three times, 7 s apart. Adding 8,000 chained permissions took 0.08, 0.07 and 0.06 s,
adding 20,000 definitions to those took 0.31, 0.25 and 0.25 s, and removing them all took 1.2, 1.1 and 0.9 s.

**The checks' latency was not obtained.** In all three runs the verifier's final ReadSchema had not returned when our limit of 60 s ended the run, so it printed no report.
Two of the runs then took 60 s more to end. The same steps had completed, with no wrong answer, on 200,000 and on a million relationships.

**The node stalls.** We repeated the steps at 5 million on one core, and some 25 s after the schema was put back the node still used that whole core. A dump of its stacks showed a check inside `subproblem.ShapesOf`.
That gathers, for each permission of an inner type, all that it refers to, and looks for repeats one by one, so the chain costs N³. It is the fault that [large-schemas.md](../large-schemas.md) removed from the skeleton,
in code that its benchmark does not reach. Each check that needs the shapes computes them until one has finished. We infer that on four cores such checks took every worker. It was [mended](../large-schemas.md#the-sixth-step-which-only-a-whole-node-showed) at 526c143.

## Switches that are off by default

No optimization is behind a switch. The losers above were deleted, and their entries name the commits. The flags that default to off each ask for an action, such as `--apply`, `--follow` or `--plaintext`.
Tracing is off until an `OTEL_` variable names an exporter ([traces.md](../traces.md)).

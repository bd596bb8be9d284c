# Additions to journal/fault-tests.md


## 2027-01-06: the check repeated after the door for writes, epochs, the history's files and the proxy

A model-made check, by an author of none of the code, on four to thirteen shared cores and 13 GB. It began on 6b0c382 and ended on 526c143. Seeds were fixed beforehand.
**No answer was wrong, and no write was lost or repeated. It found four faults in the system, and in four runs of `pemba chaos` nodes also stopped serving while the checker had overloaded its own cores or memory.**

### A second judge

A throwaway program drove `pemba local` and `pemba proxy` through `authzed-go` and the command line. It imported nothing of Pemba's, and had its own evaluator for some hundreds of variants of one schema,
with exclusions, intersections, `.all()`, wildcards, cycles, conditions and expiry. Twelve writers edited the graph throughout, and the schema changed about every 5 s.
Two schedules killed, stopped, paused, delayed, emptied and rolled back nodes. A third killed, paused and rolled back voters, cut off regions, and killed the proxy, the backup or every process.

| Promise | Judged by |
|---|---|
| P1 | Two watchers saw one log. It holds each acknowledged write whole, once and at its token, each unknown one at most once, and none that was refused as unsaved |
| P2, P4 | Each answer's snapshot, against its token and the times of acknowledgements |
| P3, P5 | Each check, bulk check, lookup and export, against the program's evaluator. A fifth were at exact old snapshots. Each refusal was `UNAVAILABLE` or `DEADLINE_EXCEEDED` |
| P6 | All of those. No process ends by itself or stays unhealthy for two minutes, and every node's export equals the log at the end |
| A flood is refused at the door | Up to 30,000 callers with one key, beside another key's writes. None of the latter was refused as unsaved, but with faults under way their p99 was 3 to 5 s |
| A retry across a rotation applies nothing | The key's secret changed every 25 s. Earlier requests were repeated under the new secret, and had to give the first token |
| An undo takes back no later decision | A second offboarding, a repeated ban and a second move, before the undo or racing it, with and without `--object` |
| A lost token is refused, and older ones work | Each run ends by putting back every disk but one node's. `pemba serve` was put back 15 times, with 1,440 checks |
| A revision has one token | Every token of every answer and of a watch on each node. Added after the first fault below |
| `restore --until` gives that moment | Two moments of each run's continuous backup, against the log, but for rows that expire. A later token is refused |
| The skeleton is exact through imports | Chains of groups, folders and bans hung on the hot graph, and once 1.1 million nested rows, which is three parts |
| Keys do not mix in the proxy | Two keys at once, one of them limited to a type |

To test the judge, its model dropped one commit in 200 for a run of 15 s. It then reported wrong checks, lookups, exports and restores.

### Runs

| The second judge | Seeds | Faults | Checks judged |
|---|---|---|---|
| 6b0c382, 7b6190d | 15100, 15103 to 15105. The last failed | 163 | 455,053 |
| 56b5f24 | 15105 again, 15106 to 15108 | 169 | 439,176 |
| 6e7588c | 15110 to 15114 | 231 | 602,095 |
| 6cb2874 | 15121 to 15123 | 81 | 274,023 |
| cc745fd | 15131 | 49 | 169,336 |
| 526c143 | 15141 | 32 | 63,399 |

Together they judged 819,675 commits, 10,879 of them unacknowledged, and 77,625 refused writes, 12,216 repeats, 2,722 deletions, 5,888 lookups, 1,725 exports, 1,479 undos and 36 restores, across 315 schemas and 350 imports.
Five runs gave nodes 3 or 4 MiB. In the two whose metrics were read, the skeleton left out types and checks asked subproblems.

| `pemba chaos` | Seed | Faults | Checks judged | Result |
|---|---|---|---|---|
| 6b0c382, aimed at stores and voters | 15001 | 32 | 226,317 | **Failed:** a watch, and `write-flood` |
| 7b6190d, `write-flood` alone | 15001 | 6 | 45,720 | Passed |
| 7b6190d, 8,000 checks and 1,000 writes a second | 15002 | 14 | 997,620 | Passed |
| 6e7588c, any fault | 15003 | 43 | 307,951 | **Failed:** `Canceled`, and `large-writes` |
| 6e7588c, restarts and cuts | 15003 | 10 | 56,681 | Passed |
| `large-writes` alone, on 6e7588c, 6cb2874 and cc745fd | 15003 | 3 | 33,966 | The first **failed** |
| 6cb2874, any fault | 15003 | 12 | 81,778 | **Failed:** `hoard` |
| cc745fd, ten kinds of fault | 15006 | 11 | 73,228 | Passed |
| 526c143, ten kinds of fault, through the proxy | 15010 | 10 | 73,255 | Passed |

| The simulation | First seeds | Runs that ended | Failed |
|---|---|---|---|
| 6b0c382, 7b6190d, 56b5f24 | 160000, 161000, 162000 | 196 | 0 |
| 6e7588c | 163000 to 168000, by thousands. Five ranges were stopped for a newer commit | 462 | 3 |
| 6cb2874 | 170000 to 174000. All were stopped to free memory | 148 | 0, and one more never ended |
| cc745fd | 180000, 181000 | 72 | 0 |
| 526c143 | 190000, 191000. Both were stopped at a time limit | 51 | 0 |

### Found

| Found | Cause | Outcome |
|---|---|---|
| **Watch gave a token that was then refused for good, as naming lost writes** | A watch reads the log ahead of its node's head, but took the epoch from the head. An epoch begins at nearly every restart of the leader: twelve restarts gave 189 such tokens | f985785 waits for the head. The same seed then gave none |
| **A repeated deletion gave another count than the first try** (simulation seeds 163007, 164005 and 167003-asking) | A row had expired between the read and the commit. Counting again needs the record, and once the log had trimmed it the uncorrected count was returned | 2d3b25a reads the audit trail. The first seed failed 14 of 24 replays before, and each passed 5 of 5 after. A repeat that outlasts the history still gets the uncorrected count |
| **The Go client's checks ended with `Canceled`, and were not tried elsewhere** | A node that stops serving ends its streams, and answered each waiting check with that cancellation. The proxy uses the same stream | 6cb2874 and cc745fd. With a region cut off three times, 1,484 of 18,592 checks failed so before, and none of 22,951 after |
| **The router of the proxy and the Go client can open connections in a tight loop** (seed 170002-asking, which grew to 9 GB) | It adopts any placement that differs, even an older one, as 0d57b4c's client does. By reading: a node that trails the log greets with the old one, and is dropped for a node that greets with the new. Each turn leaves two connections for 30 s. Simulated time stands still meanwhile; a real loop should end with the lag, and was not measured | 526c143 ignores a greeting that bears the placement just replaced, though not an older one. Before, the seed hung in 1 of 3 replays. With the change 13 passed, and one was cut short by a time limit. A first count of 5 hangs in 6 was wrong: its limit of 14 s was shorter than a sound run |

### Failures whose cause is not proved

In each, nodes refused checks, and no answer was wrong. The later runs were made to find the cause, and do not cancel the failures.

| Failure | Circumstances | Later runs |
|---|---|---|
| `write-flood`: five of 15 nodes stopped serving, for 1 to 2 s in the two whose logs were read | A second cluster of 15 processes was importing on the same three cores | Ten other floods passed |
| `large-writes`, twice: one or two nodes stopped serving for 1 to 2 s | Three cores, and the memory cgroup was at its limit | It passed once more in that way, and once on ten cores. 0d57b4c passed its one run. That is too few to rule out a regression |
| `hoard`: a new caller's check timed out, and most nodes stopped serving | The runaway simulation above had filled the memory cgroup, which stalled every process for two minutes | It passed in seed 15006 |

### Not covered

- Upgrades and mixed clusters, power cuts on real disks, the race detector, TLS, and cells wider than four.
- The port's event loop at its top rate: the most was 8,000 checks a second. No latency was judged.
- The flood's targets of 80% of the best rate and refusals within 100 ms.
- An undo after `import --overwrite`, `max-delete`, paged lookups in the second judge, and idempotency keys or the audit trail after a restore.
- The import's file formats, very large schemas, and the balancer.
- The last three commits checked had only short passes. The second judge is not kept.

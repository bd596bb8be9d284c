# The baseline, measured

The tag `baseline` is c4bafed: Zanzibar's design, with a subproblem for each (object, relation, user,
snapshot), routed by consistent hashing, behind grpc-go. Later versions are compared with it.

The figures are from `scripts/measure` on an otherwise idle 32-core AMD EPYC virtual machine, with the tag as
`PEMBA` and a later generator. Each is the median of three runs, with the range. Runs were short, 3 to 5 s
measured (8 to 10 s for SpiceDB), so top rates scatter, and at low rates all answers were verified but they
are far fewer than 100,000. No run had a wrong answer, a stale snapshot or a lost write.

## Five regions of 8 nodes, 10 million tuples

Checks go to one region, whose nodes have 16 cores. CPU is that of all 45 processes, idle ones included.

| Traffic | Checks/s | p50 ms | p99 ms | Checks a CPU-second | Answers verified |
|---|---|---|---|---|---|
| `quillhouse`, top rate | 958 (440 to 1,189) | 2.2 | 8.3 | 226 | 12,924 |
| `cold` | 2,000 | 2.5 | 21 (21 to 25) | 246 | 23,976 |
| `huge-group` | 2,000 | 2.8 | 22 (18 to 29) | 174 | 29,871 |
| `new-enemy` | 2,000 | 4.1 | 315 (310 to 315) | 262 | 32,808 |
| `hot-folder` | 200 | 3.3 | 12 (12 to 14) | 72 | 2,998 |
| `deep` | 20 | 4.2 | 560 (550 to 2,440) | 4 | 276 |

No check failed in these runs. On a crowded machine, with checks sent to all regions, `hot-folder` at 2,000
a second and `deep` at 50 overloaded it: most checks timed out, and the rest were right. The first four
scenarios together, and `on-disk`, were not measured on the baseline.

`deep` shows the cost of sharing nothing between users: a denial visits about 5,000 groups, each a subproblem.
In `new-enemy`, p99 is the lagging node's 300 ms.

## One node on 4 cores, 20 million tuples

| Server | Rate | p99 ms | Checks a CPU-second |
|---|---|---|---|
| Baseline, top rate | 2,215 (783 to 2,634) | 5.8 | 1,066 (441 to 1,104) |
| Baseline, 50 a call | none held; 188 tried | 17.5 | 1,444 |
| Baseline, straight after a start | 3,000 offered; most failed | failed | 213 |
| SpiceDB 1.56.2 and PostgreSQL 15 | 70 | 41 (40 to 100) | 39 (39 to 40) |
| The same | 140 | 160 (85 to 340) | 48 (44 to 55) |
| No work, top rate | 108,000 (77,000 to 153,000) | 4.8 | 37,000 |
| No work, 50 a call, top rate | 1.6 million (1.5 to 1.7) | 8.4 | 514,000 |
| First fast engine (7d243f3) | 150,000 | 5.3 (2.7 to 9.7) | 46,500 (45,900 to 48,800) |

SpiceDB and the fast engine ran alternately on the same cores, data and traffic mix, each at a rate it could
answer: a ratio of about 970 for each CPU-second. The fast engine does about 44 times the baseline's checks,
and the baseline about 22 times SpiceDB's. We expected 110 to 460 from SpiceDB, from a trial on simpler data
at 1 million tuples. It gave 39 here at 200,000 tuples as well, so size is not the cause; we did not profile it.
At such rates its caches get few hits, which a larger deployment would improve.

## The first fast engine, for comparison

| Set-up | Commit | Top rate | Checks a CPU-second |
|---|---|---|---|
| Five regions of 8, 20 million tuples | cdeee3f | 143,000 in all three runs | 7,150 |
| One node, 20 million | cdeee3f | 150,000 (138,000 to 186,000) | 46,600 |
| One node, 5 million, `quillhouse` | c629c3e | 199,000 (190,000 to 226,000) | 61,000 |
| `records` | c629c3e | 161,000 (154,000 to 176,000) | 52,000 |
| `roles` | c629c3e | 160,000 (135,000 to 160,000) | 46,000 |
| `conditional` | c629c3e | 123,000 (113,000 to 123,000) | 36,500 |
| `library` | c629c3e | 95,000 (87,000 to 104,000) | 28,600 |

In the cluster, 37% of checks took no network round, 48% one and 15% two. It did about 32 times the baseline
cluster's checks for each CPU-second, on twice the data, and 150 times SpiceDB's. The last four workloads were
written without reading the engine. The 5-million runs, and the baseline's and the no-work server's top rates,
ran two at a time, on separate halves of the machine.

At 7d243f3, 600,000 checks a second in bulk overloaded one node, and almost none was answered within its 1 s deadline.

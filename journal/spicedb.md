# Against a tuned SpiceDB

"About 1,000 times SpiceDB" came from a SpiceDB without prepared statements, at a rate where it is inefficient. These runs use SpiceDB 1.56.2 and
PostgreSQL 15 with prepared statements and `GOGC=1600` (`scripts/measure/spicedb.sh`). Each side had four cores and 1 million tuples, seed 2.
They are single, short runs on a machine that was busy with other work, so read them to about one digit.

## Checks for each CPU-second

SpiceDB is quoted at its most efficient rate with no failure, of three to six tried for 12 s each, on shared cores. It met p99 ≤ 10 ms at none.
On idle cores it did no better on `quillhouse`: 98. Pemba, at `352377b`, ran for 8 s on idle cores. No verified answer of either was wrong.

| Workload | Pemba's rate | p99 ms | Pemba | SpiceDB's rate | p99 ms | SpiceDB | Ratio |
|---|---|---|---|---|---|---|---|
| `quillhouse` | 150,000 | 0.6 | 62,900 | 500 | 980 | 131 | 480 |
| `records` | 150,000 | 0.5 | 56,700 | 300 | 500 | 92 | 620 |
| `roles` | 150,000 | 1.1 | 51,000 | 300 | 105 | 115 | 440 |
| `library` | 150,000 | 1.7 | 51,400 | 600 | 340 | 173 | 300 |
| `conditional` | 150,000 | 16 | 46,200 | 300 | 430 | 92 | 500 |
| `broadcast` | 150,000 | 0.8 | 58,300 | 100 | 400 | 32 | 1,800 |
| `bindings` | 50,000 | 0.9 | 21,300 | 15 | 68 | 20 | 1,100 |
| `mesh` | 150,000 | 2.0 | 48,100 | Failed at 2 | | | |

`broadcast` has 1,000 writes a second at any rate of checks, which weighs on SpiceDB's figure. Pemba failed checks on `bindings` at 120,000.
We first measured Pemba on the shared cores too, and got up to 119,000: a generator that runs late sends its checks in batches, which flatters a server.

## Lookups

`scripts/measure/lookups.sh` asks both the same lookups, one at a time, on shared cores: up to 100 of each kind, or what fits in 7 to 10 s. The figures are
medians of how many times as fast Pemba was, at `b650264`, or `efa939b` for the last three. In brackets each lookup followed a write and carried its token,
so that SpiceDB's cache did not apply. Single lookups of a millisecond or two were sometimes slower than SpiceDB's.

| Workload | First 100 resources | All resources | First 100 subjects | All subjects |
|---|---|---|---|---|
| `quillhouse` | 690 (740) | 37 (27) | 4.8 (4.9) | 5.8 (5.0) |
| `long-names` | 770 (690) | 30 (26) | 4.3 (4.6) | 3.9 (4.8) |
| `records` | 140 (140) | 33 (31) | 2.7 (4.1) | 2.1 (4.0) |
| `roles` | 8.3 (6.7) | 6.6 (5.6) | 3.8 (4.4) | 3.7 (4.8) |
| `library` | 8.3 (10) | 6.1 (5.7) | 3.3 (4.0) | 3.2 (3.8) |
| `conditional` | 810 (780) | 43 (34) | 5.6 (5.5) | 5.1 (5.7) |
| `broadcast` | 440 (330) | 57 (56) | 7.0 (13) | 2.9 (4.2) |
| `bindings` | 6.4 (5.3) | 8.7 (7.3) | **0.1 (0.7)** | **0.2 (0.7)** |
| `mesh` | 9.6 | SpiceDB took over 10 s | The same | The same |
| `wiki` | 62 | 20, of two lookups | 5.2 | 4.6 |
| `shifts` | 570 | 4.9 | 2.4 | 3.0 |
| `portal` | 4.9 | 6.6 | 4.1 | 3.1 |

**The miss** is LookupSubjects over 4,000 grants: 61 ms against 42, or 13 from SpiceDB's cache. SpiceDB reads many grants in a query, on all
its cores. [Reading on several cores](lookups.md#grants-of-roles) has since brought an idle node to 40 ms, which is level and not twice as fast. Going further
needs the holders' names in memory, or a cache of answers.

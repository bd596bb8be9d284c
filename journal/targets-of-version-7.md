# Version 7's targets for size, failures and keys

This entry sets each target beside what the journal shows. The targets for the peak and for the workloads have [their own entry](final-figures.md).
*Met* means that a run reached the figure, and most were single runs. *Not run* means that no run had the stated form. A limit is given only where an entry shows one.

## Large nodes

| Target | Verdict | Figure | What stops it |
|---|---|---|---|
| A real graph of 12 billion tuples, with answers verified | Met | [65 GB, and none of 20,000 answers wrong](large-size.md#the-first-reading). The generator stood in for the disk | |
| It is built at 40 million tuples a second | **Missed** | [38.4](large-size.md#the-first-reading), from 3. At 1 billion it is 51 | The ends of the tables, where the last stripes are written and the groups labelled, took 87 s of 312 |
| It evaluates a check in 3 µs | Met | [1.9 µs](large-size.md#the-first-reading) | |
| The numbers and addresses of 100 billion are tested by starting them high | **Missed** | Positions [reach 960 GB](link-widths.md). Numbers are tested up to 2^32, and 100 billion need 9.3 billion | [Numbers of 34 bits](large-size.md#numbers-for-100-billion) were designed and not built, since every search would pay for them. One node serves about 40 billion, and more need a wide cell |
| A node of 1 billion on 16 cores sustains 1.5 million checks and 20,000 writes a second within 10 ms | Met for 180 s | [A p99 of 4.7 ms, on 8.7 cores](large-node.md#the-runs). No run was long enough for a cycle of merges | |
| Its saves write under 20 MB a second, at any size | Met at 1 billion | [16.5 MB a second during a whole save, and 0.3 otherwise](large-node.md#the-runs). That this does not grow is [arithmetic](saving-changes.md) | |
| It serves at full speed within 30 s of a SIGKILL | **Missed in one restart of three** | [Warm after 20 to 23 s](large-node.md#the-runs). One then had a p99 of 110 ms | Not found. [Four restarts at 300 million](large-size.md#the-slow-restart) did not show it |
| At 500 million, a refill has 60% of a plain copy's speed | **Not shown** | [42% and 62%](copied-skeleton.md#slots) of the quicker of two copies. At 200 million it was [59 to 68%](large-size.md#refills) | The processors. The sender merges, the receiver makes lists, and each waits for the other |

## Cold data

| Target | Verdict | Figure | What stops it |
|---|---|---|---|
| A check of a document on disk costs 20 µs | **Missed** | [20.3 µs at best](cold-batches.md#results), at 60 million. It is 35 at 250 million, from 56, and 41 at 1 billion beside merges | System calls take 12 µs of the 35. Files hold names, so each read hashes about eight to find its record |
| It holds 10 ms at half of what the disk can read | **Not run** | [40,000 checks a second had a p99 of 6.7 ms](cold-batches.md#results) at 60 million, and 11.3 at 1 billion. That disk's limit was not measured | |
| Misses are read and resumed together, and no read blocks the thread that answers | Built | [Up to 64 in a batch](cold-batches.md#what-was-built), by a reader that gives up its processor | |

## Wide cells

| Target | Verdict | Figure | What stops it |
|---|---|---|---|
| Four busy nodes take 17 µs a check | Met on one host of two | [13.1 to 16.0 µs](regions.md#what-four-nodes-cost) at 220,000 a second. The other host took 16.9 to 17.6 at 200,000 | |
| They take 25 µs with `deep` | **Met only without writes** | [22.2 to 24.2 µs](regions.md#what-four-nodes-cost), and 1.5% failed in one run of three. On the other host, with writes, it was 25.6 to 26.1, and 2 to 4% failed. Subgraphs have since been made less often, and that was not timed | A nearly saturated node has no subgraph when deep checks first come |
| At a width of 48, a check costs half as much | **Missed** | [0.51 as much at 40,000 a second, and 0.69 at 80,000](naps.md#what-it-gained) | Packets. A check makes 1.3 requests, each to another peer, and system calls take a third of a node |
| The halo uses the skeleton's batches and search, with one graph if memory allows | In part | It has [batches and the skeleton's chain of changes](halo-batches.md#what-was-built), but its own table and search | [39.2 bytes an object against 26.8](halo-batches.md#one-graph-for-both) would push a small node's lists to disk |
| The schema is compiled once for every evaluator | In part | [One flattener](regions.md#what-could-go) replaced three walks | The batch's table depends on the skeleton's lanes, and the exact walk must keep an expression's order |
| The excerpt is deleted, and homes too if they no longer pay | **Missed** | Both stay | [Without the excerpt](regions.md#what-could-go), `deep` costs 186 µs in place of 68. Without homes, `mesh` answers 48 checks a second in place of 1,200 |

## Size on real machines

| Target | Verdict | Figure | What stops it |
|---|---|---|---|
| Two nodes of 300 million take a region's peak for ten minutes while one is destroyed and refilled, and none fails | **Missed** | [21,128 checks of 240 million failed](large-size.md#two-large-nodes-on-real-machines), all at one proxy and none at the loss. So did 552,018 writes. The refill ended after the run | The proxy probably took its host's stall for overload, which was not tested. The generator kept writing to the absent machine. The refill took jitter for a queue, which [is mended](refill-jitter.md) but has not run there again |
| A rehearsal at 7.5 billion fails nothing, within 1.5 times the floor and on 62 cores | Met | [None failed, at 1.15 times the floor, on 59.9 cores](quarter-rehearsal.md#the-checks) | |
| The same at 30 billion, on 250 cores | **Not run** | The rehearsal suggests [260 to 300 cores](quarter-rehearsal.md#what-to-expect-of-the-full-size), where there were 405. The only run of a whole cell at that size is version 6's, which [failed 1%](thirty-billion.md#the-checks-1) | The journal gives no limit. A run would take about 460 core-hours |
| A node that was its slots' only holder gets an import's rows again from their source | **Not built** | [A loss still means a new load](quarter-rehearsal.md#lessons) | The journal gives no limit |
| A tester who wrote none of it tries the new graph, numbers and saves | Met | An independent tester (a model) found no wrong answer in [saves and wider links](checking-keys-skeletons-and-merges.md), [stripes and copies](checking-hubs-regions-and-stripes.md) or [reused memory](reused-memory-tested.md). Links of six or seven bytes, and a graph that runs out of numbers, were not tried | |

## Failures and routine changes

The first five rows are about [one script of events](events.md), through a proxy. Its full form ran twice. In the first run the nodes were 36% busy, where the target says 40%.

| Target | Verdict | Figure | What stops it |
|---|---|---|---|
| No check fails when a node is killed, paused, emptied, added or removed, in a rolling restart, when the leader is killed, or beside a new arrow, a rewritten group, exports or a backup | Met | [None failed](events.md#the-full-form) | |
| No check fails beside an import of 5 million | **Missed** | [131,930 failed](events.md#the-full-form-again), from 325,297 | A commit of the skeleton takes time in proportion to the import |
| No check fails in a rolling upgrade | **Not run** | It ran [only in the small form](events.md#the-half-form) | |
| Each event has at most two more seconds over 10 ms than the control | **Met for seven events of eleven** | [The import, the new arrow, the group and the exports](events.md#the-full-form-again) had 6, 13, 9 and 20 slow seconds, and the control none | The import's commit. The other three were not profiled |
| Writes pause for under a second | Met | [324 ms at most](events.md#the-full-form-again), and 631 in an earlier run. The writes that a lost node held failed | |
| After a cold start in any order, checks resume within 5 s of the last voter | Met on a small cluster | [1.1 to 3.5 s](#a-cold-start-in-any-order) in nine orders. A large node must also [warm up](large-node.md#the-runs) | |
| An hour of `pemba chaos` on a fresh seed passes | **Missed** | [Seed 8701](chaos-availability.md) had no wrong answer or lost write, but 139 refusals and a change of leader | The 20 refusals that it listed came from [a flood of exports](bugs/exports-delay-other-regions.md). Their likely cause is fixed, and no hour has run since. The cause of the other 119 is not recorded. The change of leader was an orderly handover after a probation, which the judge does not excuse |
| 1,000 nodes keep a steady leader through a region's restart | **Not run** | Version 6 [started 960 with a steady leader](search-storms.md), and restarted no region | In that run each node had 3% of a core, and after a small load the cores were full |
| Half of the 46 listed ways to be refused or delayed go | **Missed** | The [known issues](../docs/known-issues.md#these-refuse-or-delay-calls) list about as many. Nobody has checked that each has its reason in the journal | The journal gives no limit |

## The causes of refusals

| Target | Verdict | Figure | What stops it |
|---|---|---|---|
| A voter that crashes beside a dead one needs no operator, and an old disk is still refused | Met | [2.4 and 3.5 s](watermark.md#results), and [2.7 s twice](#the-scripts-of-outages). A reboot or a new pod within 30 s of the death still waits | |
| A demoted voter stands in, or demotion is deleted | **Missed** | [Its script](#the-scripts-of-outages) still shows the outage | [No rule has both](watermark.md#why-demotion-stays) that and a restart without a watermark, which is the likelier need |
| A node keeps its saved skeleton if the voters are late, and at a new version | Met | [All six nodes did](#the-scripts-of-outages), with voters 8 s late. The file [names a format](saving-changes.md#the-format) in place of a version | |
| A warming node takes no check that it cannot finish | Met for a node with a warm peer | [377 checks failed in place of 603,370](warming-nodes.md), all in the second of the kill | |
| Staging an import does not stall the port, as it did for 77 ms | In part | [The longest step is 7.5 ms](events.md#what-an-import-holds-the-thread-for), at 2.5 million rows. The commit still stalls checks | As for the import above |
| A new arrow is prepared before it is used | **Missed** | It failed no check, but [13 of 35 seconds were slow](events.md#the-full-form-again). It is still a known issue | The journal gives no limit |
| A lost node neither fills the voters' disks nor strands another | **Missed** | Both are still [known issues](../docs/known-issues.md#these-refuse-or-delay-calls), and no entry records an attempt | The journal gives no limit |
| A restarted region does not overload a voter | **Not run** | As for 1,000 nodes above | |
| Floods of exports or large writes delay no other region | **Not shown** | The fix for [exports](bugs/exports-delay-other-regions.md) has only a simulated test. Large writes on slow links are still a known issue | Only long runs of `pemba chaos` have shown the first |
| Clients back off, try every address of a name, and keep long streams from blocking checks | Met, but for exports and lookups behind a balancer | [A waiting proxy takes 0.07 cores in place of 1.26](bugs/client-spins-in-outage.md). Tests hold [addresses](bugs/name-with-frozen-address.md) and [watches](bugs/watches-block-writes-behind-balancer.md) | |
| Replicas join with only a seed, and leave by a hook. A Helm chart passes a rollout, a drain and a scale-in on a real API server | Met | [None of 34,996 writes and their checks failed](replicas.md#what-was-run). No pod has run, and the autoscaler had no metrics | |
| Each alert has a runbook, and the status page calls no serving region down | Met | `TestEachAlertLeadsToItsRunbook` and [the page's tests](bugs/status-misreads-slow-regions.md) hold both | |

## A day of idempotency keys

| Target | Verdict | Figure | What stops it |
|---|---|---|---|
| Show a day's keys at 20,000 writes a second, or the most that the disk holds | Met for the index alone | [48 hours in 4 of its 128 shards](key-index.md#what-it-costs), and [two hours in all of them](#the-whole-index-of-keys). [No voter](key-index.md#in-a-cluster) has held a day's keys | |
| Keys cost the same on the second day as in the first minute | **Missed** | [A cached lookup goes from 2.2 to 5.3 µs, and adding a key from 0.5 to 2.1](key-index.md#what-it-costs). The cost levels off once keys expire. For one voter of five that is 0.06 cores in place of 0.02, by arithmetic | A day's tables take 18 GB, and [no filter of them fits in memory](key-index.md#the-roofline). A lookup that misses the file cache takes 19 to 68 µs |
| Keys no longer triple a voter's CPU | Met in runs of minutes | A lone voter took [1.06 to 1.09 cores](holding-the-peak.md#all-of-that-work-against-the-release), and now takes [0.40 to 0.44](write-costs-again.md#all-of-those-together), in separate and shorter runs. It took [0.44 without keys](key-index.md#the-problem) | |

## Runs that were made for this entry

All had four Intel Xeon cores of a machine whose load was about 100 to 200, and the code of [the change to links](refill-jitter.md). None was repeated.

### A cold start in any order

Three regions each had a voter and two nodes, with 500 relationships. Every process was killed, and they were started in a drawn order, up to 2 s apart. In every second round they stayed down for 16 s, so that the watermarks lapsed.
Each figure is the slowest node's first right answer, in seconds from the last voter's start, or from its own if that was later.

| Nodes first | Voters first | Mixed |
|---|---|---|
| 3.5, 2.9, 2.9 | 1.5, 2.3, 1.1 | 3.1, 2.5, 1.4 |

### The scripts of outages

These scripts were written before the fixes, and ran unchanged on real processes.

| Script | Result |
|---|---|
| A voter crashes beside a dead one | Passed. Checks and writes worked 2.7 s after a follower's restart, and 2.7 s after the leader's |
| The same, with an old disk | Passed. It refused, and denied once the dead voter was back |
| The voters start 8 s after the nodes | Passed. All six nodes restored their skeletons |
| 4,000 checks wait in a proxy | Passed. It took 0.05 cores over gRPC, and under 0.01 over HTTP |
| A demoted voter must stand in | **Failed.** Everything was still refused after 60 s |

### The whole index of keys

This is `BenchmarkIndex` with all 128 shards, up to 144 million keys, which took 4.8 GB. The times are CPU time, in µs.

| Minutes of keys at 20,000 a second | 15 | 30 | 45 | 60 | 75 | 90 | 105 | 120 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Adding a key | 0.5 | 0.6 | 0.8 | 1.0 | 1.0 | 0.9 | 0.8 | 0.8 |
| A lookup, cached | 5.0 | 5.9 | 8.4 | 7.1 | 7.8 | 7.7 | 8.2 | 7.6 |
| With the old table uncached, in batches of 8 | 29 | 25 | 54 | 54 | 50 | 22 | 31 | 24 |

A cached lookup rose by half, and showed no trend from the 45th minute on. It costs twice what four shards did at that age in the earlier run, so their figures for the second day are probably too low.

### The disk that history takes

One node with 5 million relationships and `--history 24h` took 20,000 keyed writes a second for six minutes. Of those, 0.4% missed their deadline, and no answer was verified.
Over four steady minutes, its files of history grew by 0.94 MB a second, and its timeline by 0.03. That is 49 bytes a write, or 84 GB a day. Its segments grew by another 0.6 MB a second.

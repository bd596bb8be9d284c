# Runs on one machine

These runs are of the first two versions, before the skeleton, except those in [the last section](#the-third-version), which are of the third. The comparison with SpiceDB here is unfair to it: it had no prepared statements, and ran at a rate where it is inefficient. [Performance](../docs/performance.md) has the current figures.

Figures from one otherwise idle virtual machine with 32 AMD EPYC cores. [Scale](runs-200-million.md) has those from
many machines, and [benchmarking](../docs/internals/benchmarking.md) describes the tool, the workloads and the scripts.

Unless a row says otherwise, the data is 20 million tuples of `quillhouse`, checks are single
`CheckPermission` calls over loopback, and there is one write for every 100 checks. A rate *holds* if p99 is at
most 10 ms in every region and token class. Each row gives the p99 of every repeat, in order. Runs are short,
3 to 12 s after a warm-up, and at fixed rates: a rate that holds is a lower bound on the top rate. Each run
compared about 20,000 to 150,000 answers with the reference evaluator, or all if fewer (a flood's are not compared), and **none was wrong**.
Rows marked ¶ are from commit 62434fa, in longer runs. **All others predate [segments](../docs/internals/storage.md)**, which cost a check 5 to 17% more processor.
Rows marked § are from commit e540a1a. The rest also predate questions, lingering replies and the profile-guided build:
they are from 4a6d0a9, from the earlier c333eee if marked †, or from the later 7675be0 if marked ‡.
The host withheld some CPU in all three ‡ repeats, most in the second.

## One node on four cores

`scripts/measure/one-node.sh "--rate 160000"`, and likewise `noop.sh` and `spicedb.sh`.

| Server | Checks/s | p99 ms | Checks a CPU-second |
|---|---|---|---|
| Pemba ¶ | 160,000 | 3.1, 2.2, 3.2 | 49,500 |
| Pemba ¶ | 200,000 | 35 with some failed, 7.5, 14 | 58,400 |
| Pemba, 64 connections ‡ | 120,000 | 7.5, 19, 8.1 | 37,300 |
| Pemba, with one client's lookups beside the checks ‡ | 100,000 | 3.0, 13, 6.4 | 33,700 |
| Pemba, 50 checks a call | 200,000 | 6.6, 3.0, 5.8 | 79,300 |
| Pemba, 50 checks a call ¶ | 260,000 | 54, 5.6, 35 | 78,100 |
| grpc-go server that does no work | 120,000 | 4.1, 6.6, 5.2 | 39,800 |
| The same | 160,000 | 13, 17, 13 | 46,000 |
| The same, 50 checks a call | about 1,600,000 | 8.8, 3.7, 8.4 | 514,000 |
| Pemba's `baseline` tag | 1,500 | 15, 7.3, 5.0 | 730 |
| The same | 2,250 | 28, 9.5, 11 | 1,125 |
| The same, in a later series, 3 s after its first check | 2,000 | failed in all three: 980 to 1,510 answered a second | 250 |
| SpiceDB 1.56.2 with PostgreSQL 15 | 70 | 40, 41, 100 | 39 |
| The same | 140 | 340, 160, 85 | 48 |

For each CPU-second Pemba does 44 times the baseline's best and about 1,000 times SpiceDB's. SpiceDB's
caches get few hits at the rates that four cores allow, so a larger deployment would do better. Pemba passes
the server that does no work because it has its own HTTP/2 server.

The lookups (`tools/lookuptime`) asked `LookupResources` for the first 100 results, and had a p99 of 3.6, 8.9
and 3.7 ms. They started separately from the checks, so the two may not have overlapped throughout.

Other schemas, at 5 million tuples and commit c629c3e (`WORKLOAD=roles TUPLES=5000000`, `--top`, median of three):

| `quillhouse` | `records` | `roles` | `conditional` | `library` |
|---|---|---|---|---|
| 199,000 | 161,000 | 160,000 | 123,000 | 95,000 |

## Storage

Bytes for each relationship, on one node whose merges have ended. `quillhouse` takes the same from 20 to 500 million, and its lists take the same in a cell of eight.

| Workload | Lists, which checks read | Disk, without history |
|---|---|---|
| `quillhouse` | 22.1 | 53.1 to 53.8 |
| `records` | 22.2 | 52.5 |
| `library` | 19.8 | 48.6 |

The [journal](segments.md) has runs that were shorter or on a busy machine. In them, imports went at 95,000 to 144,000 relationships a second
for each core, and an empty node refilled from an idle peer at 4.3 million a second.

## Five regions of eight nodes

`scripts/measure/cluster.sh "--rate 200000"`. All checks go to one region, whose nodes share 16 cores. The other
37 processes share 12, and the generator has 4.

These rows have `TUPLES=5000000`, or 2 million for `library`. Each repeat restarts the cluster on the same data, and
runs them in turn for 4 s each (3 s at 5,000 a second). CPU is that of all 45 processes, in the median repeat.

| Traffic | Checks/s | p50 ms, median | p99 ms | Checks a CPU-second | Network rounds: 0, 1, 2 |
|---|---|---|---|---|---|
| `quillhouse` § | 5,000 | 0.53 | 1.5, 1.5, 1.2 | 1,300 | 37%, 45%, 18% |
| The same § | 200,000 | 0.96 | 5.2, 5.0, 5.2 | 11,400 | 37%, 45%, 18% |
| The same § | 280,000 | 1.2 | 6.7, 6.4, 6.1 | 15,000 | 36%, 46%, 18% |
| `huge-group`, `hot-folder`, `deep` and `new-enemy` together, at half size § | 140,000 | 0.94 | 4.9, 4.0, 4.1 | 8,500 | 47%, 44%, 9% |
| 50 checks a call § | 400,000 | 3.7 | 10.3, 11.6, 11.6 | 21,800 | 35%, 46%, 18% |
| The batching Go client § | 400,000 | 3.4 | 16, 13, 18 | 21,400 | 54%, 34%, 12% |
| `library` § | 60,000 | 1.3 | 5.5, 4.8, 4.5 | 3,900 | 14%, 54%, 32% |

With the four scenarios, the worst region's p99 was 6.4, 8.6 and 8.6 ms. With the batching client the generator itself
ran 10 to 13 ms late at p99, so that row is not a clean measurement.

The next rows have 20 million tuples. In the repeats marked \*, the host withheld CPU from the machine.

| Traffic | Checks/s | p99 ms | Network rounds: 0, 1, 2 |
|---|---|---|---|
| `quillhouse` | 200,000 | 7.2, 6.3, 14\* | 34%, 50%, 16% |
| `huge-group` | 140,000 | 5.9, 5.2, 7.0\* | 34%, 53%, 13% |
| `hot-folder` | 140,000 | 4.9, 3.9, 7.5\* | 46%, 44%, 10% |
| `deep` | 140,000 | 6.6, 5.2, 16\* | 38%, 48%, 14% |
| `new-enemy` | 140,000 | 4.8, 4.9 | 40%, 46%, 14% |
| `cold`, from when the nodes report that they serve (21, 22 and 57\* s after the start) | 80,000 | 4.5, 4.0, 7.5\* | 14%, 59%, 26% |
| A node is killed; checks through the others, of which none failed | 140,000 | 4.7, 4.5 | 39%, 46%, 15% |
| A node pauses for 3 s; likewise † | 100,000 | 4.5, 4.5, 17\* | 42%, 44%, 14% |

At most 0.03% of checks took more than two rounds, and no node took over 1.06 times the median node's CPU. At
200,000 a second the region's nodes use 13 cores. The
baseline's top rate on this cluster, with 10 million tuples, is about 1,000 a second, at 230 a CPU-second.

## Where it falls short

| Case | Measured |
|---|---|
| Data that does not fit in memory (`CAP=disk TUPLES=500000000`, capped at 2.8 GB) | One node held 20,000 checks/s and not 30,000, in [single runs](segments.md#reads-from-disk) on a merged store. With a large backlog of merges it answered 4,000. |
| Bulk and streamed checks | They cost little less than single ones: one node holds 200,000 a second and not 260,000, and the cluster does not quite hold 400,000 §. |
| `onboarding` ¶: imports beside 126,000 checks/s on one node | p99 was 24, 8.6 and 69 ms, and in the last run 18,000 checks failed. |
| Recovery from a flood of three times the top rate, from grpc-go (commit d24921a, one core) | With `library`, p99 is back under 10 ms within 1 s on 1, 4 and 64 connections. With `quillhouse` that holds only on 64. On 1 and 4 [the client cannot send its own flood](grpc-go-floods.md), and had not recovered after 8 s. |
| Writes § | p99 is 255 to 275 ms at up to 4,000 a second, and was 340 ms in one run just after the cluster started. Under `new-enemy`, where some go through a lagging node, it is 570 ms. |
| Batched writes ‡: 1,000 calls/s of 100 TOUCHes, to all regions of an empty cluster, one unverified run of 20 s | 100,000 tuples/s with none failed, at a p99 of 309 ms. |
| Many parents, and users in thousands of groups | `library` reaches under half the rate of `quillhouse`: 48% above, and 78,000 against 210,000 in one later pair of runs ‡. It needs more copies than the limit allows: with 16% of all relationships copied instead of 9%, 37% of its checks take no round instead of 15%. Older commits [overshot that limit](one-machine.md#why-library-lost), so the ‡ figure may be too good. |
| Checks spread over all five regions ‡ (`SPREAD=1 TUPLES=10000000`, all servers on 26 cores) | 100,000 a second were answered with none failed, but did not hold: p99 was 46, 153 and 49 ms. The generator itself ran 21, 133 and 25 ms late, so this is not a clean measurement. |
| A flood of 600,000 checks/s on one node ‡ | It answered 395,000, 328,000 and 392,000 a second, and the rest failed. The flood's median latency was 26, 1,320 and 21 ms, and peak memory 3.6 to 3.9 GB. Another key's 5,000 a second held, with p99 of 4.8, 6.4 and 4.5 ms and none failed. |

Not measured on this machine: 64 connections a node in a cluster, other kinds of lookup
beside checks, and latency while a region grows.

## The log

These figures are for 20,000 `quillhouse` writes/s, on a shared AMD EPYC virtual machine with two threads a process:

```sh
pemba local --dir c --key k --nodes 2 --cells 1 --threads 2 --memory 2GiB
pemba bench --key k --cluster c --tuples 500000 --rate 2000 --write-rate 20000
```

| Process | Cores | Sends | Receives | Packets/s, both ways |
|---|---|---|---|---|
| The leader | 0.5 | 10.9 MB/s: about 1.9 to each voter and 1.7 to each node | 2.6 MB/s | 4,800 |
| Another voter | 0.35 | 3.6 MB/s | 2.7 MB/s | 2,100 |
| A node with half the data, checks included | 0.55 | 0.5 MB/s | 1.7 MB/s | 1,100, without its clients' |

The median write takes 195 ms in the leader's region and 275 ms in the farthest. A connection has [4,096 calls](../docs/limits.md) open at most, so it carries
about 15,000 writes/s.

## Large writes

These figures are for all 15 processes of `pemba local --key k --memory 2GiB` and the client on six cores of a shared AMD EPYC virtual machine, with
`go run ./tools/largewrites -endpoint $ALL_NODES -key k -through 10`. No call failed.

| Load | All are saved in | A small write's p99 | A check's p99 |
|---|---|---|---|
| 16 writes of 15.7 MiB at once | 23 s | 1.7 s | 16 ms |
| 2,000 writes of 1,000 updates, 200 at once (`-writers 200 -rounds 10 -note 1`) | 31 s | 0.5 s | 83 ms |

## Growing and shrinking

At 20,000 checks/s, a region gained a cell, widened one and shrank
again with no failed check, and no second of that had a p99 above 7.4 ms. All 18 processes shared 7 cores:

```sh
TUPLES=10000000 STEP=30 scripts/measure/elastic.sh "--rate 20000 --write-rate 200"
```

## An idle cluster

In two regions of 100 nodes, in cells 20 wide, after a run of checks (`REGIONS=2 NODES=100 CELLS=5 scripts/measure/wide.sh`):

| Process | Packets sent a second | Of a core |
|---|---|---|
| A node, on average | 37 | 0.5% |
| The node that surveys its region every 2 s | 255 | 1.7% |
| A voter | 1,050 | 8% |

The last two grow in step with the region.

## An import in a large cluster

A relay sends at most three copies of an import, however many cells its region has. This is a load of 2 million
relationships into one region of cells 20 wide, with every process on the same 8 cores
(`IDLE=0 NODES=200 CELLS=10 scripts/measure/wide.sh`). Bytes are those written to sockets and files.

| Nodes | A node's mean CPU | The busiest's | Mean bytes | The busiest's |
|---|---|---|---|---|
| 20 | 0.57 s | 1.2 s | 34 MB | 72 MB |
| 200 | 0.29 s | 1.3 s | 25 MB | 168 MB |
| 400 | 0.33 s | 1.4 s | 24 MB | 142 MB |

With `pemba serve` and `pemba import` together on four shared cores, 10 million rows took 20 to 27 s, of which the commit took 4. Two million that all existed took 4.3 s with `--overwrite`.

## The generator

At 100,000 checks a second and 20 µs a packet, `--gather 100us` took a generator's lateness at p99 from 0.7 ms to 0.24 ms.
Merging five minutes of 20,000 writes a second took about 35 s and 4 GB on 4 cores (`go test -bench Peak ./internal/lab/bench/verify`).

## The third version

These stood in the manual at 0d57b4c. Every run was verified. A list of p99s is in ms, one for each run, and *failed* means that over 1% of checks did.

### One node

These are `scripts/measure/one-node.sh` on 20 million relationships, with four cores for the node, in three runs of 30 s at `64f3464`.

| `quillhouse`, on an idle machine | p99 | Checks a CPU-second |
|---|---|---|
| 200,000 a second | 3.9, 3.7, 3.0 | 61,000 to 64,000 |
| 260,000 | 7.7, 24, 17. The last two failed 0.5% and 0.2% | |
| 300,000, in bulk | 4.1, 5.3, 6.6 | 102,000 to 108,000 |
| 450,000, in bulk | 74, 220, 185. One failed 0.3% | |

The next are at 100,000 a second on 8-core virtual machines, with no warm-up. Their cores are slower: a server that does no work takes 2.7 of them at this rate, with a p99 of 3.0 ms in one run of 15 s.

| Workload | p99 | Cores |
|---|---|---|
| `quillhouse` | 1.3, 1.6, 3.3 | 2.5 |
| `broadcast` | 1.1, 0.9, 1.1 | 2.5 |
| `portal` | 0.5, 0.6, 0.6 | 2.4 |
| `shifts` | 2.2, 0.9, 1.6 | 2.8 |
| `records` | 1.9, 2.8, 2.7 | 3.0 |
| `roles` | 5.6, 4.8, 5.3 | 3.3 |
| `wiki` | 3.6, 7.7, 3.9 | 3.3 |
| `library` | 6.7, 8.8, 6.4 | 3.3 |
| `mesh` | 6.4, 13, 9.1 | 3.3 |
| `conditional` | 4.0, 36, 10.3 | 3.3 |
| `bindings`, beside lookups | 31, 24, 4.6 | 3.2 |
| `mesh-cycles` | 5.2, 53, 26 | 3.4 |
| `mesh-tangled` | 3.2, 17, 54. The last failed 0.2% | 3.4 |
| `mesh-linked` | 93, failed, 48. The first failed 0.2% | 3.5 |

Two scenarios fail checks there:

| Scenario | Result |
|---|---|
| `heavy-writes`: 20,000 writes/s beside 120,000 checks/s, memory capped | A p99 of 7 and 11 ms in the first minute, and worse from then on. Two runs of five minutes failed 0.3% of checks, and one of ten minutes 24% |
| `wide-group` on `mesh`, straight after the import of its million relationships | 2.8% failed, in one run with two slow seconds |

A tuned SpiceDB 1.56.2 answers 20 to 170 checks a CPU-second on such workloads, and cannot run `mesh`. [Those runs](spicedb.md) were single and short.

### Single runs on a shared machine

These are from a 32-core AMD EPYC virtual machine that other work overloaded, so times are rough. Each is one run unless it gives a range.

| Workload, 20 million relationships | Bytes each in lists | On disk, without history |
|---|---|---|
| `quillhouse` | 22 | 52 |
| `long-names` | 22 | 78 |

| Job | Set-up | Result |
|---|---|---|
| Importing 1,000 rows, in any form | `pemba serve` and the command on four cores | 0.05 s |
| A million rows as text, CSV and JSON Lines | The same | 2.3, 2.8 and 7.7 s. A dry run takes 1.1, 1.8 and 7.1 s |
| Backing up 5 million rows, and restoring them | The same | 4 to 5 s, and 7.5 s |
| Searching 600,000 writes with `pemba audit`, and listing them all | `pemba serve` | 0.9 s, and 8 s |
| Undoing a deletion of 99,000 rows | `pemba local` | 3.6 s |
| The slowest writes when the leader freezes, at 20,000 a second | `pemba local --nodes 1 --cells 1 --threads 3`, and SIGSTOP | 1.6 to 2.1 s in 16 runs |
| A voter's heap for idempotency keys, at 20,000 writes/s | `go test ./internal/log/voter/sequence -run - -bench Keys -benchtime 1x` | 170 MB, or 330 MB if all are deletions |
| 3,000 checks and writes a second on 5 million relationships, in a cgroup of 512 MiB | `pemba serve` and `pemba bench` | Checks' p99 15 ms and writes' 70 ms, against 7 and 24 ms in 4 GiB |

## The fourth version's manual

That manual gave these figures. Most are of the third version.

### One node, in the third version

These are `scripts/measure/one-node.sh` on 20 million relationships, with four cores for the node, in three runs of 30 s at `64f3464`.

| `quillhouse`, on an idle machine | p99 | Checks a CPU-second |
|---|---|---|
| 200,000 a second | 3.9, 3.7, 3.0 | 61,000 to 64,000 |
| 260,000 | 7.7, 24, 17. The last two failed 0.5% and 0.2% | |
| 300,000, in bulk | 4.1, 5.3, 6.6 | 102,000 to 108,000 |
| 450,000, in bulk | 74, 220, 185. One failed 0.3% | |

The next are at 100,000 a second on 8-core virtual machines, with no warm-up. Their cores are slower: a server that does no work takes 2.7 of them at this rate, with a p99 of 3.0 ms in one run of 15 s.

| Workload | p99 | Cores |
|---|---|---|
| `quillhouse` | 1.3, 1.6, 3.3 | 2.5 |
| `broadcast` | 1.1, 0.9, 1.1 | 2.5 |
| `portal` | 0.5, 0.6, 0.6 | 2.4 |
| `shifts` | 2.2, 0.9, 1.6 | 2.8 |
| `records` | 1.9, 2.8, 2.7 | 3.0 |
| `roles` | 5.6, 4.8, 5.3 | 3.3 |
| `wiki` | 3.6, 7.7, 3.9 | 3.3 |
| `library` | 6.7, 8.8, 6.4 | 3.3 |
| `mesh` | 6.4, 13, 9.1 | 3.3 |
| `conditional` | 4.0, 36, 10.3 | 3.3 |
| `bindings`, beside lookups | 31, 24, 4.6 | 3.2 |
| `mesh-cycles` | 5.2, 53, 26 | 3.4 |
| `mesh-tangled` | 3.2, 17, 54. The last failed 0.2% | 3.4 |
| `mesh-linked` | 93, failed, 48. The first failed 0.2% | 3.5 |

Two scenarios fail checks there:

| Scenario | Result |
|---|---|
| `heavy-writes`: 20,000 writes/s beside 120,000 checks/s, memory capped | A p99 of 7 and 11 ms in the first minute, and worse from then on. Two runs of five minutes failed 0.3% of checks, and one of ten minutes 24% |
| `wide-group` on `mesh`, straight after the import of its million relationships | 2.8% failed, in one run with two slow seconds |

### Sizes and jobs, in single runs

These are from a 32-core AMD EPYC virtual machine that other work overloaded, so times are rough. Each is one run unless it gives a range.

| Workload, 20 million relationships | Bytes each in lists | On disk in the third version, without history |
|---|---|---|
| `quillhouse` | 22 | 52 |
| `long-names` | 22 | 78 |

| Job | Set-up | Result |
|---|---|---|
| Importing 1,000 rows, in any form | `pemba serve` and the command on four cores | 0.05 s |
| A million rows as text, CSV and JSON Lines | The same | 2.3, 2.8 and 7.7 s. A dry run takes 1.1, 1.8 and 7.1 s |
| Backing up 5 million rows, and restoring them | The same | 4 to 5 s, and 7.5 s |
| Searching 600,000 writes with `pemba audit`, and listing them all | `pemba serve` | 0.9 s, and 8 s |
| Undoing a deletion of 99,000 rows | `pemba local` | 3.6 s |
| The slowest writes when the leader freezes, at 20,000 a second | `pemba local --nodes 1 --cells 1 --threads 3`, and SIGSTOP | 1.6 to 2.1 s in 16 runs |
| A voter's heap for idempotency keys, at 20,000 writes/s | `go test ./internal/log/voter/sequence -run - -bench Keys -benchtime 1x` | 170 MB, or 330 MB if all are deletions |
| One voter's keys on disk, for 400 s at 20,000 writes/s, on four shared cores | `go test ./internal/log/voter/keyindex -run - -bench Index -benchtime 400x` | 33 bytes a key, 20 µs a lookup, and 0.23 of a core |
| 3,000 checks and writes a second on 5 million relationships, in a cgroup of 512 MiB | `pemba serve` and `pemba bench` | Checks' p99 15 ms and writes' 70 ms, against 7 and 24 ms in 4 GiB |

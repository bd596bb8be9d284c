# 200 million relationships on real machines

These runs are of earlier commits, before the skeleton. [Performance](../docs/performance.md) has the current figures.

**On 200 cores in five regions, Pemba held 2 million single checks/s and 20,000 writes/s for five minutes, with every scenario
running, at a p99 of 7.5 to 9.4 ms by region.** No check failed, and no verified answer was wrong. The margin is thin, and it needs
clients whose calls share packets: see [other clients](#other-clients-and-the-limit). [Benchmarks](runs-one-machine.md) has the figures for one machine.

## Machines

Virtual machines on shared AMD EPYC hosts, with 4 GiB a core, in five regions with the [usual delays](../docs/local.md). Their traffic passes through tunnels,
which take about a core of each busy machine; those cores are counted. A round trip in a region is 1 to 2 ms. Speeds differ by up to a factor of
two between machines, and from minute to minute. Each figure is one run.

| Cluster | In each region | Cores | A node owns | It holds copies of |
|---|---|---|---|---|
| Peak | One cell of five 8-core machines. One also runs the voter, with `--threads 2` | 200 | 20% | 9.3% at most |
| Spare | Two cells of four 6-core machines, and a 2-core voter | 250 | 25% | 9.5% at most |

One node in each region [lags 300 ms](../docs/internals/benchmarking.md#a-lagging-node). Four 4-core generators in each region send single checks to that region, over
four connections to each node, and writes to all regions.

```sh
# On each generator, N of 20. Then `pemba bench merge` on their records.
common="--plaintext --endpoint $NODES --part $N/20 --tuples 200000000 --seed 22 --scenario huge-group,hot-folder,deep,new-enemy"
pemba bench load $common --streams 1
pemba bench run $common --check-region $REGION --rate 2000000 --gather 500us --sample 180000 \
  --start $T --warmup 40s --duration 300s --record $N.rec
```

`--gather` sends the checks that fall due within 500 µs, about 60, on one connection chosen at random. Each is its own `CheckPermission` call,
and its wait counts as latency.

## Load and memory

| | Measured |
|---|---|
| Loading 200 million and the scenarios' data into the peak cluster | 231 s |
| Disk | 79 to 87 bytes for each owned relationship |
| A node's own lists | 33 to 40 bytes for each owned relationship, as its index fills and doubles |
| The whole process at the peak, with copies and room for the collector | 5.4 to 5.8 GB, or about 135 bytes for each owned relationship |
| Restart with 52 million after SIGKILL, on three idle nodes | It answers after 2 to 3 s, and reports SERVING after 12 |
| Until eight such nodes that restart together have their lists and the nesting above them in memory | About 46 s |

## The peak

At commit 61526d3. Latencies are in ms.

| Region | p50 | p99 | p99.9 | Worst second's p99 | p99 with no token | With an old one | With a fresh one | New-enemy checks |
|---|---|---|---|---|---|---|---|---|
| us-east | 4.2 | 9.4 | 14 | 28 | 9.4 | 9.4 | 9.2 | 8.6 |
| us-west | 3.8 | 7.5 | 12 | 23 | 7.5 | 7.5 | 7.7 | 8.3 |
| eu-west | 4.5 | 9.1 | 13 | 14 | 9.1 | 9.1 | 9.1 | 8.6 |
| eu-north | 4.1 | 8.1 | 11 | 17 | 8.1 | 8.1 | 8.1 | 7.8 |
| asia-east | 3.8 | 7.5 | 11 | 46 | 7.5 | 7.5 | 7.7 | 8.1 |
| All | 4.1 | 8.4 | 12.5 | 10.6 | 8.4 | 8.4 | 8.4 | 8.4 |

- 43.9% of checks took no network round, 42.6% one, 13.5% two and 0.01% more.
- All 188,883 verified answers were right, and the 18,024 relationships read back agreed with the 6.9 million acknowledged writes.
- Writes took 360 ms at the median and 720 at p99. That includes the generator's trip to another region, and 300 ms for the fifth that met a lagging node.
- In the first second of the warm-up, with no hot copies yet, one node refused 6,619 checks.
- Machines were 35 to 53% busy. **The limit is the tail, not the processor:** an eighth of checks make three trips in series, and each slows as packets and load rise.

## Other clients, and the limit

On the peak cluster, for 8 to 10 s each and not verified. The last three rows are `pemba bench noop`, a grpc-go server that does no work, with plain traffic.

| Traffic | Checks/s | p99 ms | By region |
|---|---|---|---|
| 64 connections to each node | 2,000,000 | 9.4 | 7.7 to 11 |
| No `--gather`, so nearly a packet for each check | 2,000,000 | 18 | 14 to 21 |
| The batching Go client (`--client stream`) | 2,500,000 | 9.7 | 7.8 to 9.8, and 16 in one |
| The same, at the earlier commit 8e756b1 | 3,000,000 | 21 | 11 to 32 |
| | 4,000,000 | 42 | 14 to 180 |
| The server that does no work | 1,500,000 | 6.1 | 4.5 to 7.7 |
| | 2,000,000 | 12 | 9.2 to 16 |
| | 4,000,000 | 540 | 54 to 900 |

So the batching client's top rate is about 2.5 million, and that of the server that does no work is between 1.5 and 2 million. None of these checks failed.
From 3 million the batching client's generators were over 10 ms late themselves.

## Faults

One run of 320 s at the peak, on the spare cluster, with `--failover --retry`. A lost machine goes silent: it resets no connection.
eu-north grew and shrank in the same run, on code that let cold nodes serve; its failures in the plot come from that. All 163,598 verified answers were right, and no promise was broken.

![p99, failed checks and moved checks of each region, second by second](scale-faults.svg)

| Fault | Failed checks | Share of the run's | Effect |
|---|---|---|---|
| A node's machine is lost, in us-west | 62,816 | 0.0098% | All were sent to it in the 1.3 s before its clients gave it up, and all succeeded on one retry. Other nodes failed none |
| The leader's machine is lost, in us-east | 977 | 0.0002% | Writes waited up to about 5 s. For 4 s us-east's p99 was 56 to 1,640 ms, and two other regions' reached 280 and 840 ms |
| asia-east is cut off | 152,512 | 0.024% | For 4 s its nodes still served, and checks with tokens that they could not reach timed out. Then its clients moved, at a p99 of 185 ms, and none failed |

The shares depend on the run's length: a lost machine costs about 1.3 s of its own traffic. With asia-east's clients added, p99 was 7 to 14 ms in three regions, and 10 to 39 in us-west, which lacked a machine.
In a run without these faults, the four regions that did not grow had a p99 of 7.0 to 8.6 ms.

## Growing and shrinking

**At its share of the peak, a region gained a cell, widened one and shrank again with no failed check, at a p99 of 7.2 ms.** Three of the 330 seconds were
over 10 ms, at most 11.6, and one of those came before any node joined. All 164,855 verified answers were right.

This is one run at commit 4457082, of one region of the spare cluster's shape, with voters in three regions. It held all 200 million relationships, and took
400,000 checks/s and all 20,000 writes/s, with the four scenarios and a lagging node. Five 6-core machines joined at once: four as a third cell, and one to widen a cell.

![p99 and failed checks, second by second](scale-growth.svg)

| Step | Took | Worst second's p99 |
|---|---|---|
| The wider cell's new node copies 40 million relationships, warms, and takes its slots and its clients | 110 s | 10.0 ms |
| The new cell's nodes do so with 50 million each, at the same time | 147 s | The same |
| All five leave, and the cell narrows | 70 s | 11.6 ms |

In another run there, a node with 54 million was killed and restarted. **It reported SERVING after 18 s.** The 13,409 checks that were sent to it in the second of the kill
failed, and all but one were answered on a retry. No later second had a p99 above 9.8 ms.

```sh
pemba bench run $common --rate 400000 --write-rate 20000 --gather 500us --failover --start $T --warmup 20s --duration 330s --record $N.rec
pemba join --seed $SEED --name $NAME --cell $CELL --address $ADDRESS --listen $API --credentials creds --plaintext   # on each new machine
pemba leave $NAMES --config cluster.yaml
```

There were four 6-core generators, with seed 31, and their `--endpoint` lists the new nodes too.

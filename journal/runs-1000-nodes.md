# 1,000 nodes

These runs are of earlier commits, before the skeleton. [Performance](../docs/performance.md) has the current figures.

A cluster of 1,000 nodes on 250 one-core machines forms in 4 s, loads 5 million relationships in 33 s, and passes verified runs. It held
187,500 checks/s and 1,900 writes/s at p99 ≤ 100 ms. **The goal of 70% of linear scaling from 40 nodes was met at 200 nodes (83%), and missed at 1,000 (50%).**

**The bound on this page is 100 ms over all checks, not 10 ms.** The 1,000 nodes did not hold 10 ms at any rate that was tried. [Scale](runs-200-million.md) has larger machines, which do.

## Hardware

Virtual machines on shared AMD EPYC hosts, with 4 GiB a core, in five regions with the [usual delays](../docs/local.md). Each node machine
has one core and four nodes, and every cell is 20 nodes wide. Each region also has a voter of four cores, and a generator of three for every ten machines.
Those are not counted below.

Traffic passes through tunnels that use the machine's own core, and each check is its own packet. So these figures measure packets more than checks: the
nodes' processes take about 30% of a full machine. Speeds vary by up to a factor of two between machines.

## Capacity

![Capacity against cores](thousand-nodes.svg)

The table gives p99 in ms at each load, with one write for 100 checks. Each figure is one run of 12 s. **Bold** is the highest load that held.

| Nodes | Cores | Regions × cells | 375 checks/s a core | 500 | 750 | 1,000 | 1,250 | 1,500 | Checks/s held | Of linear |
|---|---|---|---|---|---|---|---|---|---|---|
| 40, the median of three clusters | 10 | 1 × 2 | 6.3 | 8.3 | 28 | 55 | 83 | **93** | 15,000 | |
| 200 | 50 | 5 × 2 | 6.7 | 14 | 43 | 66 | **90** | 130 | 62,500 | 83% |
| 400 | 100 | 5 × 4 | 10 | 23 | **69** | 105 | 140 | 170 | 75,000 | 50% |
| 1,000 | 250 | 5 × 10 | 16 | 34 | **85** | 128 | 190 | | 187,500 | 50% |
| 1,000, with only 125 writes/s | 250 | 5 × 10 | | | | **90** | 125 | | 250,000 | 67% |

The 1,000-node rows have the code of commit 7a3da82. The other figures on this page are from 1574119, which [turned to more cells](../docs/internals/checks.md#tails-and-overload) when peers were slow; of these rows, that affects only the 400.
The 40 nodes were not tried above 1,500 here; on other machines they missed the bound at 2,000. Two later fixes to hedging have not been run at this size. No check failed in these runs. Each verified 100,000 answers or more, and no promise was broken. Of the 1,000 nodes, none owned more than 5.2% of the
relationships, or held copies of more than 4.1% at the load that held. There 8% of checks took no network round, 39% one, 52% two and 0.4% more.

- **Every node reads every write,** and writes grow with the cluster. That is up to a third of the loss: the last row lacks it, but also ran later, with warmer caches.
- **The rest is probably more packets for each check.** A node has five generators in place of one, and more cells to turn to. Close to a full core, a few more packets bring stalls of tens of ms.
- **A narrower cell does more.** Forty nodes as five regions of one cell of eight held 2,000 to 3,000 checks/s a core. Against that base, 1,000 nodes reach 25 to 38%.
- At 1,500 checks/s a core, an earlier build of the 1,000 nodes failed 0.5% of checks, and at 2,000 it failed 4%. No answer was wrong.

## The log

The time from sending a write in a region of the idle cluster until the last of that region's 200 nodes reports it, in ms, as the median (and worst) of 12:

| Region | Last node | Of which, first node to last | Acknowledged after |
|---|---|---|---|
| us-east, with the leader | 85 (114) | 5 (6) | 208 |
| us-west | 148 (166) | 4 (5) | 233 |
| eu-west | 163 (187) | 5 (8) | 240 |
| eu-north | 208 (217) | 5 (7) | 269 |
| asia-east | 256 (268) | 5 (7) | 295 |

It has not been timed under load at these commits. The leader's process took 0.26 cores at 940 writes/s, and 0.31 at 3,100. With its tunnel and kernel, its machine was 0.6 to 0.7 cores busy.

## Commands

The config file lists all 1,000 nodes, each with its `machine`, and has `cells: 10`.

```sh
pemba node --config cluster.yaml --name $NAME --memory 128MiB --threads 1       # four on each machine
DATA="--plaintext --endpoint $NODES --part $N/25 --tuples 5000000 --seed 42"
pemba bench load $DATA --streams 1                                              # on each generator; all nodes are warm 47 s later
pemba bench run $DATA --check-region $REGION --rate 187500 --connections 1 \
  --sample 120000 --start $T --warmup 3s --duration 12s --record $N.rec
pemba bench merge --state state *.rec
go run ./tools/logdelay -endpoint $REGION_NODES -key KEY -writes 12             # in each region
```

## Version 8, on one machine

**The question.** Do 1,000 nodes keep a steady leader, and answer rightly, while a region restarts, and after the voters' connections have all ended?
Three cores can show that for 150 nodes, but a voter's work grows with the whole cluster, and a region of 200 searches at another pace. One machine of 32 cores is the least that holds them.

**The answer is yes.** The machine was virtual, with 64 GiB, and cost 13 core-hours. It ran `scripts/measure/returning-nodes.sh`: five regions of a voter and 200 nodes, in 25 cells of eight, with no delay between regions.
The nodes shared 28 cores, kept their data in memory, and held 50,000 relationships. All served 8 s after their start. A region was killed with its voter, and started again 7 s later. Each row is one run.

| The voters' cores, and the load | The fault | Elections | Checks failed | Verified |
|---|---|---|---|---|
| Three; 2,000 checks and 100 writes a second | A region restarts. It served 3 s after its start | None | 202, all in that region as it was killed | 49,801 answers and 7,621 writes, with no promise broken |
| The same | The leader's region restarts. It served after 3 s | One, 0.36 s after the kill | 145, likewise | 49,936 and 5,484, likewise |
| One; 1,000 checks and 5 writes a second | A region restarts, and then all voters are paused for 7 s. All nodes served 10 s after that | [One that we cannot explain](search-storms.md#taking-turns) | 81 at the kill, 1 at that election, and 5,148 in the 7 s from the end of the nodes' proofs | 46,675 and 353, likewise |
| One; none | Two more restarts, and two more pauses. All served after 15, 12, 10 and 8 s | None | | |
| The build before, on three; none | A region restarts. It served after 2 s | None | | |
| The build before, on one; none | A region restarts, and then the pause. 173 nodes served 28 s after the first, and 40 served 35 s after the second | Four, from 42 campaigns | | |

**An import is what fills this machine.** Loading 49,000 relationships took 26 s, in which the nodes opened 40,000 connections to each other and grew from 29 to 47 GB in all. A first try, with ten cells of 20, 200,000 relationships and one disk for all nodes, had not ended after 100 s.
The machine waited for that disk, a voter's sync took 5 s, and the leader handed over for it. We did not find which of the import's calls opens a connection for each cell.

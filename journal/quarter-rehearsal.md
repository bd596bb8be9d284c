# Rehearsing the second run at 30 billion

## The question

It was written before the machines were borrowed. One machine cannot hold 32 halos of over 100 million lists, and its 48 nodes share their cores.

> On 32 machines of four cores with 7.5 billion rows, does a cell answer 100,000 checks a second with the four scenarios, beside 20,000 writes a second, for ten minutes with none failed?
> Is p99 within 1.5 times the floor, and are at most 62 of the nodes' cores busy? What do [naps](naps.md) gain where a node has its own machine?

**All three aims held in one run. The full size has not run again.** The machines were nested virtual ones, whose traffic passes through a tunnel on their own cores. They took 110 core-hours.
The build had naps and [regions](regions.md), and was made before they were rebased as 4ceba19e and its parents.

## The commands

There were 40 machines, each with four cores, 16 GiB and 24 GB of free disk: 32 nodes, one voter, six generators and one for control. `FOLDER/machines` lists them, all in one region.
Each step runs on every machine at once, as `scripts/measure/machines.sh` describes.

```sh
export TUPLES=7500000000 SEED=8501 CELLS=1 CAP=none MEMORY=8GiB REQUESTS=1.4 SCENARIOS=huge-group,hot-folder,deep,new-enemy LEAD=12
step() { scripts/measure/machines.sh FOLDER HOST "$@"; }
step start
step load && sleep 20 && step rest
SCENARIOS=huge-group,deep,new-enemy DURATION=40 FLOOR=8 step proxy a 100000 20000 && step merge a
DURATION=600 FLOOR=15 step proxy b 100000 20000 && step merge b
```

| Step | Took |
|---|---|
| Sending the rows | 7 min 40 s. Most machines had finished after 4 or 5 minutes |
| Sorting | 2 min 22 s at the median, and 5 min 54 s at most |
| Committed after | 15 min 36 s |
| Reading a halo of 124 million lists, 3.5 GB | 3 min 26 s to 4 min 53 s |
| Every node was at rest after | 20 min 37 s |
| Merging and verifying the run of ten minutes | 54 s, in 4.6 GB |
| Restarting every node, until all said that they were warm | 92 s |

A node's process took up to 10.5 GB, and its data and halo 10 GB of disk. It had two thirds of its own relationships in memory.

## The checks

Each run had 100,000 checks a second through proxies, beside 20,000 writes a second. About 150,000 answers of each were verified, and **no check or write failed, and no promise was broken.**

| | a: 40 s, without `hot-folder` | **b: ten minutes, all four** | c: as a, with naps off |
|---|---|---|---|
| p50, p99 and p99.9, ms | 12, 43, 73 | **11, 49, 98** | 14, 71, 118 |
| The floor's | 6.9, 75, 130 | **6.3, 43, 103** | 8.9, 64, 100 |
| The servers' cores, tunnels included | 64.1 | **59.9** | 64.8 |
| Requests to peers for each check | 1.17 | 0.81 | 1.19 |
| At most one round | 99.7% | 99.7% | 99.1% |
| One node's process, in cores | 0.67 | 0.58 | 0.79 |

In b, p99 was 1.15 times the floor's, and between 38 and 61 ms in single minutes. The floor ran for only 15 s, and varied more than that between runs. [The first rehearsal](thirty-billion.md#the-checks) took 73 cores on 24 nodes, at 28 and 148 ms.

**Naps saved no cores that we can show here.** The tunnel took more of the one machine that we looked at than its node did, and naps save no packets. Run c also came just after a restart of every node.

## What to expect of the full size

- `hot-folder` has a fixed rate, so it was half of b's checks, and will be an eighth. Run a is therefore the nearer model. Four times its cores is 256, against an aim of 250.
- A node of 128 sent 1.37 requests a check, has a halo of 5.5 to 6 GB, and asks each peer a quarter as often. So **expect 260 to 300 cores**, where there were 405. That is an estimate.
- Use 128 nodes, 24 generators, `TUPLES=30000000000`, `MEMORY=10GiB` and a rate of 400,000. With 616 cores and about 45 minutes from the start to the verified report, that is about 460 core-hours.

## Lessons

- Use one voter. Two may not share a region, and with voters in three regions a load needs nodes in two.
- Look at `steal` in `/proc/stat` before the load. Two machines lost a third of their time to their hosts, and all others waited for them at each stage. Replace such machines while they are empty.
- Check that `load` succeeded everywhere before a run. Against an empty cluster the verifier reports thousands of wrong answers.
- After a restart of every node, `rest` returned on most before they had logged a whole halo. By reading, a halo counts as filled once its peers have failed it for 4 s. Wait for `pemba_halo_wanted_lists` to reach zero too.
- No machine was lost this time. A node that is its slots' only holder still cannot get an import's rows again from their source, so a loss means a new load.

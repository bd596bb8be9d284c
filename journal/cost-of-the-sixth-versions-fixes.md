# What the sixth version's fixes cost the main job

**The question.** The fixes add checks to hot paths: a generation with each kept number, a proof with each snapshot, and more charges for memory. Each bug's file has its own costs. This entry has their sum.

**Method.** `de224f49` and `94edcf80` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. Each run had 5 s of warm-up and 15 s of load, and about 150,000 answers verified. None was wrong or failed.
The node and the cluster ran side by side, on different cores, each with its own build's generator.

```sh
TUPLES=5000000 SETTLE=10 SERVER_CORES=0-3 GENERATOR_CORES=4-11 scripts/measure/one-node.sh "--rate 200000" "--rate 120000 --scenario heavy-writes"
TUPLES=2000000 SETTLE=10 NODES=2 CELLS=1 SERVER_CORES=12-17 OTHER_CORES=18-25 GENERATOR_CORES=26-31 scripts/measure/cluster.sh "--rate 100000"
```

| Load | Build | Thousands of checks a CPU-second | p99, ms | Writes' p99, ms |
|---|---|---|---|---|
| One node, 200,000 a second | `de224f49` | 130, 126, 136 | 2.8, 2.9, 2.8 | 5.8, 5.8, 5.6 |
| | `94edcf80` | 129, 122, 136 | 2.8, 2.9, 2.7 | 5.8, 5.9, 5.8 |
| One node, `heavy-writes` | `de224f49` | 83, 82, 92 | 3.1, 3.0, 3.1 | 9.1, 9.2, 9.2 |
| | `94edcf80` | 90, 80, 81 | 3.1, 3.1, 3.2 | 9.2, 9.1, 9.1 |
| Five regions, 100,000 a second | `de224f49` | 39, 39, 42 | 3.8, 3.8, 3.4 | 265 in each |
| | `94edcf80` | 40, 38, 40 | 3.6, 3.8, 3.6 | 265 in each |

The same was run again at `0162c8e6`, which has nearly all of the later fixes.

| Load | Build | Thousands of checks a CPU-second | p99, ms | Writes' p99, ms |
|---|---|---|---|---|
| One node, 200,000 a second | `de224f49` | 122, 131, 129 | 3.1, 2.8, 2.9 | 5.6, 5.8, 6.1 |
| | `0162c8e6` | 136, 112, 130 | 2.8, 3.1, 2.8 | 5.6, 5.9, 5.8 |
| One node, `heavy-writes` | `de224f49` | 84, 87, 86 | 3.0, 3.1, 3.1 | 9.1 in each |
| | `0162c8e6` | 94, 75, 88 | 2.9, 3.2, 3.1 | 8.8, 9.4, 8.9 |
| Five regions, 100,000 a second | `de224f49` | 38, 38, 39 | 4.0, 3.9, 3.9 | 265 in each |
| | `0162c8e6` | 40, 36, 40 | 3.5, 3.9, 3.8 | 265 in each |

The worst run of each build was the one in which the machine waited longest for its host's processors. The new build's also had one slow second.

**Result.** No cost shows above the spread between runs, which was up to 12% in the first set and 26% in the second. These loads are smaller and shorter than those of the manual, have no cap on memory, and make no lookups, imports or backups. So they say nothing of halos, homes or those calls.

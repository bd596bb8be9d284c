# What the later fixes of version 8 cost

**The problem.** The fixes of late writes, lapses, overload and busy objects touch the paths of checks and writes, and none had been timed by itself.

**The method.** `TUPLES=10000000 WARMUP=10s DURATION=30s SEED=7713 scripts/measure/region.sh compare` ran on 32 quiet cores, alternately before and after those fixes, three times each. That is 400,000 checks and 20,000 keyed writes a second. The runs are too short to reach a merge.

| | Before (859a5a8f) | After |
|---|---|---|
| Nodes' processor time for a check, writes included, µs | 6.79, 6.46, 6.40 | 6.97, 6.96, 7.08 |
| p99, ms | 3.4, 3.2, 3.1 | 3.4, 3.4, 3.6 |
| p99.9, ms | 9.1, 4.8, 4.2 | 5.8, 6.1, 6.9 |
| Voters' cores | 0.42, 0.39, 0.40 | 0.44, 0.42, 0.44 |
| Failed, or wrong among 20,000 verified | None | None |

So a check seemed to cost 3 to 11% more, and the generator's own time rose by 3 to 10% too. We suspected the compiler's profile, which is older than these changes, and the [index of edits](bugs/hot-folder-walks-its-edits.md), which changed how a batch reads long records.

**The cost did not repeat.** We ran the same command with seed 7714, on 859a5a8f and 213abcee, alternately and three times each. Each run had two clusters side by side, on twelve cores each. One was built with the compiler's profile, and the other without it and with a CPU profile running.

| | Before | After |
|---|---|---|
| Nodes' processor time for a check, µs | 7.07, 7.36, 7.52 | 7.02, 7.27, 7.02 |
| The same without the compiler's profile | 7.12, 7.45, 7.50 | 7.11, 7.35, 7.14 |
| p99, ms | 3.5, 3.8, 4.1 | 3.5, 3.7, 3.5 |
| p99.9, ms | 6.1, 7.7, 27.5 | 5.5, 12.2, 5.9 |

No check failed. This time the newer code took 1 to 7% less, and the generator again moved with the nodes, by about as much. No function among the 42 dearest differs between the versions by more than it does between runs. So both differences are probably the host's, and the fixes cost too little to show. Both suspicions were wrong guesses. The compiler's profile is worth about 1%, so we did not renew it.

## The peak, against version 7

**The question.** The runs above had one region, and only some of the fixes. What do version 8's fixes cost the main job together: 2 million checks and 20,000 keyed writes a second, in five regions?

**The method.** Version 7 (b3cafb46) and version 8 ran alternately on 32 quiet AMD EPYC cores, three times each, on a fresh seed. Version 8 lacked only the last change to [a deletion's pages](bugs/deletions-pages-pass-limit.md). Each had its shipped build and its own generator, and loaded its own data once. Every run started from a copy of that.

```sh
CGO_ENABLED=0 go build -o bin/pemba ./cmd/pemba
export BENCH=$PWD/bin/pemba LOADED=$PWD/bin/loaded TUPLES=20000000 MEMORY=640MiB SEED=9417
scripts/measure/peak.sh load
WARMUP=2m DURATION=1m scripts/measure/peak.sh
```

| | Version 7 | Version 8 |
|---|---|---|
| Nodes' processor time for a check, writes included, µs | 6.24, 5.89, 5.84 | 5.62, 5.77, 5.60 |
| The same with the voters' | 7.04, 6.58, 6.53 | 6.32, 6.50, 6.31 |
| p50, ms | 2.0, 2.0, 2.0 | 2.0, 2.0, 2.0 |
| p99, ms | 4.7, 4.2, 4.2 | 4.3, 4.4, 4.3 |
| p99.9, ms | 10.3, 6.7, 7.5 | 8.1, 8.0, 7.3 |
| p99 of the worst region and class, always `new-enemy`, ms | 9.1, 7.3, 6.9 | 7.8, 8.6, 8.1 |
| Checks or writes failed | None | None |
| Answers verified | 154,117; 153,451; 153,209 | 153,410; 153,532; 153,989 |
| Wrong | None | None |
| Nodes' cores | 12.47, 11.77, 11.68 | 11.23, 11.54, 11.21 |
| Voters' cores | 1.61, 1.39, 1.38 | 1.41, 1.47, 1.42 |
| The generator's cores | 7.17, 7.03, 7.00 | 7.17, 7.29, 7.17 |
| The host withheld, core-seconds | 223, 3, 2 | 15, 3, 2 |

**The fixes show no cost beyond the runs' own spread.** Every run held 10 ms at p99 in every region and class, and had no slow second. The generator was 0.8 ms late at p99 in each.

The host disturbed version 7's first run, which widens that version's ranges. Against its other two runs, version 8's voters took 1 to 7% more, the generator 2 to 4% more, and the worst class's p99 was 0.5 to 1.7 ms higher. Those may be small costs, but two runs cannot establish them.
The nodes took 1 to 5% less than in those two runs, and less in every pair. We claim no gain, since differences of that size did not repeat above, and the generators differ slightly.

Each run judged one minute at 20 million tuples, without the kernel's cap on memory, and we did not record whether the deltas had filled. So these are not sustained figures. The runs had no overload, crash or partition, and say nothing of what the fixes cost then.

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

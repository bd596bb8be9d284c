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

So a check costs 3 to 11% more, and the generator's own time rose by 3 to 10% too. The cause has not been found. The compiler's profile is older than these changes, which may be part of it. The [index of edits](bugs/hot-folder-walks-its-edits.md) also changed how a batch reads every long record that has edits.

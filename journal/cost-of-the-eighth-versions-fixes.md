# What version 8's first fixes cost the main job

The fixes of the skeleton, the decision log, the clients and the voters touch the path of a check or a write. So we ran the peak on version 7 (b3cafb46) and on those fixes, alternately, on a machine of 32 cores that ran nothing else.
The code did not yet have the fixes for deleted objects and homes.

    TUPLES=20000000 SEED=81031 WARMUP=20s DURATION=45s scripts/measure/peak.sh

| | Version 7 | With the fixes |
|---|---|---|
| p99, ms | 4.6, 6.3, 4.2 | 4.4, 4.6, failed |
| p99.9, ms | 10, 12.5, 7 | 7.8, 8.1, failed |
| The worst class's p99, ms | 8.8, 10.6, 9.1 | 14.1, 9.4, failed |
| Cores | 12.86, 13.03, 12.45 | 12.73, 12.99, 14.19 |
| Failed checks | 0, 0, 0 | 0, 0, 3.19 million |

About 151,000 answers of each run were verified, and none was wrong.

In the run that failed, the host withheld 1,178 processor-seconds from the machine, against 12 to 23 in the others, and the generator itself shed 1.96 million of the checks. We take that for the cause, but did not repeat the run.
The other two runs show no cost beyond the spread, except that one class missed 10 ms once on each side. A run of 45 s is too short for merges, so it says nothing of their new sizes.

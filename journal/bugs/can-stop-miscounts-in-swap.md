# Status left out a region's second voter

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** In a stalled swap four voted, and the newest was down. `--can-stop` took the majority for two of three, and allowed a stop that halted the log.

**Cause.** The report had one voter for each region.

**Fix.** It has both, counts both and lists both. It allows no stop while a vote is being given or taken. Swaps [no longer stall there](short-voter-strands-swap.md).

**Cost.** None.

**Tests.** `TestARegionsSecondVoteCounts`, which fails if the second voter is left out. `TestEveryStopThatIsAllowedLeavesTheClusterWorking` makes every stop that is allowed in random states.

# The lead was moved for 40 ms while an election took 3 s

State: fixed. The last release has it too, by its code.

**Found by** `TestCostSeeds`, in seed 1044.

**How it showed.** Two of five voters crashed, and a third took 1.5 s to sync. Four seconds after the election, the new leader handed over to a nearer voter. Checks were refused a second time, and a write took over 14 s.

**Cause.** A leader yielded for any gain of 20 ms, whatever an election would cost.

**Fix.** While a majority takes over 0.5 s to sync, it yields only for half a second, which no distance gives. A leader that cannot reach others, or whose own disk is slow, still yields.

**Cost.** Writes take a longer trip until the disks are quick again.

**Test.** `TestTheLeadIsNotMovedNearerWhileAnElectionNeedsASlowDisk` fails without the fix. The seed failed in six runs of seven, and now passes in six of six.

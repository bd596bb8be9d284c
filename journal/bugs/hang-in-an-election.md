# A region whose voter hung as it was elected could not write for about 4 s

State: fixed. Found in the work on the fourth version.

**Found by** `TestCostSeeds`, in 2 of 500 seeds: 1013 and 1311, now and then. It allows a write 4 s, and its limit was left as it is.

**How it showed.** The leader crashed, and the disk of the next in line hung a moment later. That voter was elected, and a write through its region took just over 4 s. Nothing was lost, and no plain check was refused.

**Cause.** Three waits followed each other: the election, 1.5 s for the new leader to blame its disk, and a second for its region's nodes to give up a voter that answered their pings but applied nothing.

**Fix.** A voter fails its nodes' pings by the rule by which a leader hands over: its disk has stalled, and a majority syncs in half that time. So the nodes turn to another voter during the handover, and not after it.

**Tried and dropped.** Both were ruled out on paper. Turning nodes away for any stalled disk would move them all when every disk is slow. Shorter waits would move the lead at every long sync.

**Cost.** None was found.

**Test.** `TestARegionWhoseVoterHangsAsItIsElectedWritesSoon` fails without the fix. The two seeds failed in 3 of 6 runs without it, and in none of 12 with it.

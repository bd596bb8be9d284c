# A region whose voter hangs as it is elected cannot write for about 4 s

State: open. Found in this round.

**Found by** `TestCostSeeds`, in 2 of 500 seeds: 1013, now and then, and 1311. It allows a write 4 s, and its limit was left as it is.

**How it shows.** The leader crashes, and the disk of the next in line hangs a moment later. That voter is elected, and a write through its region takes just over 4 s. Nothing is lost, and no plain check is refused.

**Cause.** Three waits follow each other: the election, 1.5 s for the new leader to blame its disk, and a second for its region's nodes to give up a voter that answers but applies nothing.

**Fix.** None was built. A voter with a stalled disk could turn its nodes away at once, but when all disks are slow, every node would then leave its voter for the leader. Shorter waits would move the lead at every long sync.

**Test.** `TestARegionWhoseVoterHangsAsItIsElectedWritesSoon` is expected to fail.

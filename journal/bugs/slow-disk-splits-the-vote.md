# A slow disk split the vote, and writes paused for over 14 s

State: fixed. Found in the work on the fourth version.

**Found by** `TestCostSeeds`, in 4 of 500 seeds: 1042, 1130, 1200 and 1491.

**How it showed.** Two of five voters crashed, the leader among them, and a third took 1.3 to 1.5 s to sync. The log had no leader for 8 to 9 s, and a write took over 14 s.

**Cause.** Raft holds an answer to a pre-vote until the disk has finished what it is writing. So the slow voter's answers to all the voters in line left together, and all of them stood at once.

**Fix.** A pre-vote that is granted promises nothing, and is sent at once.

**Tried, and not enough.** That alone took three elections where there had been two. The first now began while the crashed voters' last reports still counted, so it was given the time that quick disks need. Voters whose streams have ended no longer count for that.

**Cost.** A voter whose disk hangs grants pre-votes, so terms may rise in elections that cannot end.

**Test.** `TestASlowDiskDoesNotSplitTheVote` fails without either part.

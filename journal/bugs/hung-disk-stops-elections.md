# A voter whose disk hung could keep the others from electing a leader

State: fixed. It came with the fourth version's early pre-votes.

**Found by** seed 7040 of `TestCostSeeds`, in about one run of four.

**How it showed.** The leader crashed, and another voter's disk hung. The three that were left elected nobody, so every write failed, and after 5 s checks were refused. Nothing was lost.

**Cause.** A pre-vote needs no sync, so the hung voter went on granting them. With its help, the first in line won each pre-vote although another voter had a longer log.
It then lost each election, since the hung voter's real vote never left. Every new term set the others' timers back, so the voter that could have won never stood.

**Fix.** A voter withholds its pre-votes once its disk has been busy for 0.5 s, if a majority syncs in under half that time. The first in line then begins no term, and the turn passes on.

**Tried and dropped.** Both were ruled out on paper. Waiting for the 1.5 s that make a disk stalled would waste a second election, and miss the test's 4 s. Sending the pre-votes after the sync would split the vote, as it once did.

**Cost.** While such a disk is busy, the lead may go to a voter that is further down the line, 0.3 s later for each place. Nothing that is promised rests on a pre-vote.

**Test.** `TestAVoterWhoseDiskHangsBacksNoCandidateThatCannotWin` fails every time without the fix. With it, seed 7040 passed 24 runs of 24.

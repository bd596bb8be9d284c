# A stray voter's declared rollback kept an empty voter out of its log

State: fixed. No release had it.

**Found by** an independent reviewer (a model), reading `pemba voter rollback`.

**How it showed.** One of five voters ran on a disk of another cluster, or of a discarded history, in which a rollback had been declared. Another voter started empty, and never rejoined, even after the stray was stopped.
It refused the three sound voters, with the advice to empty their disks.

**Cause.** An empty voter took a declaration from whichever peer refused it, wrote that down, and from then on ignored every voter whose history lacked it.

**Fix.** It goes by what most of the peers with data have said in the last 2 s, which may be that there is no declaration.

**Tests.** `TestAnotherClustersRollbackKeepsNoEmptyVoterOut` and both cases of `TestADiscardedRollbackKeepsNoEmptyVoterOut` failed before the fix.

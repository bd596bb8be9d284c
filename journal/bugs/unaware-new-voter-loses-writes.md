# A new voter committed a write before it knew of its vote

State: fixed. The code that had it is that of 0388a78.

**Found by** [the search of the voter's life](../voter-life.md), and then shown on real voters.

**How it showed.** A led A and B, and proposed that the learner C should vote. B acknowledged that entry, and C also the write behind it. Applying the change committed the write, on A and C. A then lost its disk.
Nobody knew that the change was committed, so A took its floor from B, and B was elected without the write.

**Cause.** A survey asked for witnesses by a change that is not known to be committed, but took its floor from the present voters alone.

**Fix.** A leader appends nothing behind an added vote until it has applied it (`Membership.PausesWritesFor`). Whoever holds a later write then has the commit of the change on the same disk.

**Considered.** Taking the floor from the learner too is safe. But a learner cannot be elected, so a floor that only it reaches would stop the log.

**Cost.** Writes pause for one commit when a voter gains its vote.

**Test.** `TestAVoterThatDoesNotKnowOfItsVoteCommitsNothing` lost the write before the fix.

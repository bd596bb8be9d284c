# A distant learner got no vote beside a fast writer

State: fixed.

**Found by** an independent tester (a model), as a lead: a learner had waited 15 s. The test below confirmed it.

**How it showed.** One client wrote without a pause to a lone voter, and `pemba voter add` of a distant one did not end meanwhile. Nothing was lost.

**Cause.** A follower kept up if it was within 62 entries, which is half a second at the shortest cadence. But writes that come one at a time have no cadence, so a leader that is near its majority makes hundreds of entries in one round trip to a distant voter.
The same rule gives a demoted voter its vote back, and chooses to whom a leader hands over.

**Fix.** A follower also keeps up if it has an entry that the leader applied within the last half second.

**Test.** `TestADistantLearnerGetsItsVoteBesideAFastWriter` failed before the fix.

# An emptied voter panicked as it replayed changes of the voters

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** Two voters were each replaced, and the first replacement was emptied. It ended with "removed all voters" as it caught up, and the log stopped with it.

**Cause.** A change from an odd number counts as soon as a voter holds it. The voter took the last change in its log for the next one, and so made learners of all who had left since. It told Raft of those before it told it of any new vote.

**Fix.** `Membership.Deciding` goes only by a change that is one vote from the applied members. Raft is told of voters before learners.

**Cost.** None.

**Tests.** `TestAnEmptiedVoterReplaysSeveralChangesOfMembers` panicked before the fix. `TestTheSearchFindsAVoterThatTakesItsLastMembersForTheNext` shows that the search, which [had missed it](../even-votes.md#why-the-search-missed-it), now finds it.

# Two swaps of one voter both succeeded, and left four voters

State: fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Of three voters, `c-log` was replaced by two commands at the same moment, once by `d-log` and once by `e-log`. Both exited with 0, four voters had a vote, and status was clean.
Writes then needed three regions, and still survived the loss of only one.

**Cause.** The leader asked only whether `c-log` was still a member. It stays one until its successor has caught up, so both learners were admitted. Once it had left, the second learner's vote counted as growth.
A swap that named the *successor* of an unfinished swap had the same fault: if the second newcomer caught up first, the first swap was forgotten, and the old voter stayed.

**Fix.** One pure function, `Membership.WithLearner`, admits a learner to the membership that its entry will follow in the log. It refuses to replace either member of an unfinished swap, and names the command that calls that swap off.
A log that an earlier release led may already hold two such learners. The entry that gives one of them its vote then removes the other.

**Considered.** To admit both and let the quicker one win needs only the second rule. But the slower command would then fail after its voter had copied the whole log, where it can be refused at once.

**Cost.** If a successor dies before it votes, the operator removes it before naming another.

**Tests.** `TestOnlyOneOfTwoSwapsForOneVoterSucceeds` left four members before the fix. `TestNoOrderOfChangesLetsASwapAddAVote` visits every order of three additions or swaps, any removals and the leader's own steps, which is 49,742 states.
In each, the changes that have begun must be able to end in only one way, with one voter in each region. It fails with the refusal taken out. `TestOnlyOneOfTwoStoredSuccessorsGetsAVote` covers the stored case.

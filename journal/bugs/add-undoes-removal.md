# A running `pemba voter add` undid the removal of its voter

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools, as a lead. Another, working on the log, showed it in 8 runs of 8.

**How it showed.** A new voter died while it caught up. `pemba voter remove` of it did not end, and `--can-stop` went on refusing every stop, for as long as the `pemba voter add` ran.
More often the removal said that the voter could be stopped, and the swap was completed all the same, even of a lone voter.

**Cause.** The command repeats its request four times a second, since the leader drops one that comes during another change. A repeat after the removal added the learner again.

**Fix.** Each request names the membership that the command last saw, and the leader adds nobody if there has been another since. The command fails once it has seen its voter join and leave.

**Again.** If the voter came and went between two of the command's looks, which are 50 ms apart on a sound network, it was added again. Voters now keep the index at which each name left, in their snapshots too, and the command fails if that is later than its last look.
`TestAnAddSeesARemovalThatFallsBetweenTwoOfItsLooks` failed before that. A leader of version 7 does not tell the index.

**What stays.** A command of de224f49 behaves as before, and a leader of that release takes a request that was on its way.

**What failed.** To cover that, a later membership that looked like the last was taken for a removal. The log also records new addresses that way, so an add just after `pemba voter move` failed.

It also first looked four times a second, as a removal does. A third tester found that the two could then stay in step, and never end. `TestAnAddAndARemovalThatRunInStepBothEnd` shows that.

**Test.** All three cases of `TestAnAddThatStillRunsDoesNotUndoTheRemovalOfItsLearner` failed before the fix.

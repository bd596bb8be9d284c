# A running `pemba voter add` undid the removal of its voter

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools, as a lead. Another, working on the log, showed it in 8 runs of 8.

**How it showed.** A new voter died while it caught up. `pemba voter remove` of it did not end, and `--can-stop` went on refusing every stop, for as long as the `pemba voter add` ran.
More often the removal said that the voter could be stopped, and the swap was completed all the same, even of a lone voter.

**Cause.** The command repeats its request four times a second, since the leader drops one that comes during another change. A repeat after the removal added the learner again.

**Fix.** Each request names the membership that the command last saw, and the leader adds nobody if there has been another since. The command fails once its voter has left, or once the members have changed and look as before, which means that it came and went unseen.

**What stays.** If the voter comes and goes between two looks, and another change falls there too, it is added again. A command of de224f49 behaves as before, and a leader of that release takes a request that was on its way.

**Cost.** An add can fail, and have to be run again, if just as it begins the log records only another voter's new address.

**Test.** All four cases of `TestAnAddThatStillRunsDoesNotUndoTheRemovalOfItsLearner` failed before the fix.

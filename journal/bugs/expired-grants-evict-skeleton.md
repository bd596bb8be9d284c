# Grants that had expired cost a node its users and a whole type

State: fixed. Version 7 has it.

Found by an independent tester (a model), trying the fixes for [deleted objects](deleted-objects-fill-skeleton.md).

**How it showed.** A writer shared new rooms with new groups for 3 s each. The skeleton filled with expired links. After 1.25 million grants, a node of 70 MiB judged that the type would not fit, though it had no live row. That type and all subjects then stayed out for as long as the `history`, even past a restart. Grants to new users kept the subjects out in the same way. No answer was wrong.

**Cause.** There were three.

- The sample of a type's relationships counted expired rows, which a read then leaves out.
- So did the census of subjects, which adds up the counts in the segments' footers.
- The graph looked for expired links only every ten minutes, and until then their objects counted as live.

**Fix.**

- The sample passes over expired rows.
- A table that has rows with an expiry is sampled as its file is opened, in eight blocks, and keeps 64 times. The census weighs each table by the share that is live at the head's time. A histogram in the footer would be exact, but merges copy rows without decoding them, and the files that exist have none.
- The graph looks for expired links as a collector is paced: once it has grown by a quarter of the garbage that it may keep. That heals once it has grown by half. A rest in proportion to the time of a pass was the other choice, and would have kept idle nodes scanning.
- An expired link counts as two objects that may have died, as a deleted one does. So do those that a save leaves out, and the numbers of subjects that come back after being shed.

The tester's script now passes with groups and with users: 75 s after the last grant the skeleton has everything again, in 10 MiB in two runs and 24 MiB in a third. While it makes 15,000 grants a second to new groups, the graph is still replaced every 25 s and is absent for 3 to 5 s. At that rate the live links and their edits take nearly half of the budget, which is [another bug](half-full-skeleton-is-absent.md).

**Cost.** Opening a segment takes up to eight more reads for each table that has expiries. A growing graph is passed over some dozens of times before it is full. Neither was measured. Lists still hold expired entries until those leave the history, so [they may leave memory sooner](expired-rows-stay-in-lists.md).

**Test.** `TestExpiredLinksAreReclaimedBeforeTheyCostTheSubjects` and `TestWhatDidNotFitInTheSkeletonComesBackOnceItsGrantsHaveExpired` fail without the fix. `TestLiveSharesFollowTheTime` covers the tables' samples.

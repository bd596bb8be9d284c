# A caller's deadline halted a sound deletion in the PostgreSQL example

State: fixed. It came with [another fix](outbox-failing-row-takes-every-turn.md), so no release has it.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** A deletion of 60,000 shares took 7 s of rounds. A delivery with a deadline of 6 s left 10,000 of them for 30 s, and every delivery failed meanwhile.

**Cause.** A row rested if its whole try had taken over 5 s, rounds that were saved included.

**Fix.** Only the time since the last saved round counts. With only that, the deliveries that were waiting for the row still failed with the one that had run out of time. They now take the row over.

**Cost.** None. A row that fails slowly still never rests if every delivery's deadline is under 5 s. Other changes arrive at once then, but their deliveries return late, and the one that tries that row gets no token.

**Test.** `TestALongDeletionThatItsCallerGivesUpGoesOnAtOnce` and `TestADeliveryTakesOverTheRowOfOneThatIsCancelled` fail without the fix.

# The undo of a deletion scanned its filter for every round

State: fixed. It came with [the fix for a hidden first round](undo-misses-earlier-round.md).

**Found by** an independent tester (a model), trying to break that fix.

**How it showed.** The undo of 900 rounds among 990,000 rows took 133 s, where it had taken 21.

**Cause.** Each scan for one match passed over all the rows that do not match, and all that the earlier rounds had removed.

**Fix.** It first reads the round's own rows, which nearly always shows that a match was left, and scans only if that does not.

**Cost.** None.

**Test.** `TestTheUndoOfADeletionScansNothingForEachRound` fails without the fix. The tester's script passes.

# An undo took a row for its own lost replacement

State: fixed. It came with [an earlier fix from the work on the fourth version](undo-ignores-widened-replacement.md), and was never released.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** One write dropped a row's condition and gave it an expiry, which passed. An undo of that write refused to put the row back, even if it was a ban.

**Cause.** The row had both gained and lost, and shares its object with itself.

**Fix.** Up to two widened rows are remembered for each object and subject, and a row's own entry does not count against it. It cost nothing that we can see.

**Test.** `TestARowIsNotItsOwnLostReplacement` fails without the fix. The script passes.

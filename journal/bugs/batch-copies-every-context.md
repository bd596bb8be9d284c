# One bulk check copied every stored context 64 times

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on limits.

**How it showed.** A document had 2,000 conditional parents with contexts of 24,000 bytes. A bulk check of 64 took about 3 GB.

**Cause.** A batch keeps the context of each conditional link until it ends, and has no account with the budget.

**Fix.** Contexts count against a check's links, so that it keeps at most 128 KiB. Past that it is left to a pass, which keeps none of a list's.

**Cost.** A batch may still hold up to about 10 MiB of contexts uncharged.

**Test.** `TestABatchLeavesACheckWithLargeContextsToAPass` fails without the fix.

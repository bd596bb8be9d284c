# The migration's restore could not be resumed as its guide said

State: fixed. X128.

Found by an independent tester (a model), working on compatibility with SpiceDB's tools.

**How it showed.** Run again with `--conflict-strategy touch`, the printed command failed with "the number of updates is 10000, but the maximum is 1000".

**Cause.** On a conflict zed sends each batch as one write, and the guide printed `--batch-size 10000`.

**Fix.** The guide prints batches of 1,000, with as many rows to a transaction as before. The page changed and not the product, since no user needs the larger batch, and the limit on a write bounds what every node must apply at once.

**Cost.** None that was measured.

**Test.** `TestTheBatchOfTheDocumentedRestoreFitsInAWrite` fails with the old page, and tools/clients/zed.sh takes its flags from the page. The script has the old flags written in, and passes with the new ones.

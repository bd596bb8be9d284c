# A dry run passed a context that was nested too deep, and the import then named no line

State: fixed. It came with [the limit on nesting](deep-metadata.md), and was never released.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** `pemba import --dry-run` said that every row fit. The import then failed at `relationships[11000]`, with no file or line.

**Cause.** The command repeats the node's checks on a row, and the new limit was checked only by the node.

**Fix.** Both use one check, in `protocol/wire`. A restore is still exempt. It cost nothing that we can see.

**Test.** `TestADeepContextIsReportedWithItsLine` fails without the fix. The script passes.

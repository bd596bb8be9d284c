# A row that came expired kept its import from being undone

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** An import made a temporary grant permanent, and also had a row of that user which had expired years before. The undo skipped the grant, and blamed the import's own token.

**Cause.** The expired row counted as a replacement that had since been lost.

**Fix.** An update that had expired by its own record's time counts as a removal, which is all that it was.

**Test.** `TestARowThatCameExpiredReplacesNothing` fails without the fix.

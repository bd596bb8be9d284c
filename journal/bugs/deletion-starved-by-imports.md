# Imports of an unrelated type kept a deletion from ever committing

State: fixed. X104.

**Found by** an independent tester (a model), working on writes.

**How it showed.** Beside five to ten import streams a second, a deletion by filter lost all 24 attempts, and so did every retry.

**Cause.** The leader knows only an import's fingerprints, so any import spoils any claim wider than one key. A reservation held back only named updates, and an import has none. The node also scanned everything again after each import.

**Fix.** A reservation holds back imports too. A deletion, or a change of schema, reads just the import's matching rows, and keeps what it had found.

**Tried and dropped.** A test on a whole simulated cluster: its imports came too slowly to starve anything.

**Cost.** An import's commit may wait for a request that it has spoilt twice, for about two trips to the leader.

**Test.** `TestImportsWaitForADeletionThatTheyHaveSpoilt` fails without the fix, and `TestADeletionTakesInTheRowsOfAnImportThatOvertookIt` covers the reading. The script passes.

# An erasure was confirmed while a merged layer of imports had the id

State: fixed.

Found by an independent tester (a model).

**How it showed.** A small import named Ana, she was erased, and five more imports followed. `pemba erase --confirm` succeeded while a segment had her id, for up to one more `history`.

**Cause.** A file that has lost slots was taken to be free of all that was deleted by its last revision. That is true of a base. A merge of imports reads no deletions, so its file is free only of those before its first.

**Fix.** The confirmation and the schedule of merges both go by that revision, `aliveAt`. The store also [accounts for every file in its folder](../erasure.md#accounting-for-every-file).

**Cost.** Such a layer is rewritten up to one `history` sooner.

**Tests.** `TestARowOfMergedImportsIsNotPurgedWhileTheirFileRemains` and `TestAFileThatTheStoreDoesNotNameHoldsBackWhatIsPurged`.

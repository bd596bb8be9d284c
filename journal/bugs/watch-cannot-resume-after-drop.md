# A Watch could not resume once a relation in its filters was dropped

State: fixed. X125.

**Found by** an independent tester (a model), working on Watch.

**How it showed.** The resume failed, and removing the filter skipped that relation's deletions.

**Cause.** Filters were checked only against the newest schema.

**Fix.** Each filter may fit the newest schema or the cursor's. If the cursor is older than both the newest schema and the history, the filters are taken on trust.

**Test.** `TestAWatchResumesToTheDeletionsOfADroppedRelation` fails without the fix. The script passes.

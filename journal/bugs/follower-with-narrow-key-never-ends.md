# A continuous backup with too narrow a key ran for ever and saved nothing

State: fixed.

Found by an independent tester (a model).

**How it showed.** With a key that had a list of types, `pemba backup --follow` logged one warning and kept running. In a bucket it left two objects a second.

**Cause.** It tried the key only with a call that needs `read-schema`, and then repeated the first base through any error. The base after a gap was repeated in the same way.

**Fix.** Before each base it tries each node with all three kinds of call that it needs, and ends if every node refuses the key. A base that fails for another reason is removed from the bucket before the next try, and the warning is repeated each minute.

**Cost.** Each base adds two calls to each node that are refused as invalid, and that show in its metrics.

**Tests.** `TestAFollowerWhoseKeyCanNeverTakeABaseEnds`, `TestAFollowerThatNeedsANewBaseEndsIfItMayNotTakeOne`, and "first bases that fail" in `TestBackupsInABucket`.

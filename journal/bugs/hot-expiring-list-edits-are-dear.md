# A hot document with 500,000 expiring shares failed checks while it changed

State: eased. It is a second trigger of [a hot list that changes](hot-list-copied-for-each-check.md).

Found by an independent tester (a model), working on hot objects.

**How it showed.** One document had 500,000 shares with an expiry, 10,000 checks a second and 50 changes a second, on two threads. 37% of its checks failed, and no other document's. With plain shares none failed.

**Cause.** Each change that a check meets has the list copied with its edits. A run with payloads was copied an entry at a time, where a plain one is copied in stretches.

**Fix.** Payloads are copied in stretches too, and their offsets are moved in one loop. Then 6% of the document's checks failed. Each figure is of one run on crowded cores, where 2 to 4% failed with no change to the document.

**What is left.** Each change still costs two copies of the list, in new memory. A fifth of the time goes to `Store.StoredBytes`, which walks the list's unmerged edits before each read. Applying edits as a check reads the list would end both.

**Test.** None fails without the fix, since only the time differs. The random tests of `list.Apply` cover every line of it.

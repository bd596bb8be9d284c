# Readers applied an import's links as edits, whatever room was left

State: fixed.

Found by a reader (a model), and then shown by a test.

**How it showed.** While an earlier import's links are still being applied, a reader that meets a [later import's](../lazy-overlays.md) cannot rewrite the record, and makes edits. Those take 44 bytes a link. In the test, readers took a graph with a budget of 4 MiB to 8.3 MB, and the node was told of none of it.

**Cause.** `applyForReader` could not fail, and neither reserved its edits nor looked at the budget. Only the log's next record did, and one object can have millions of links.

**Fix.** The reader does beforehand what the log would do afterwards. If the edits would not fit, it sheds subjects, and then gives up the graph. Its own view is then no longer exact, so its check begins again without that part. Edits that are made are reserved at once.

**Cost.** None was measured. The same graph would have been shed or given up at the next record.

**Test.** `TestAReaderAppliesNoMoreOfAnOverlayThanThereIsRoomFor`, which also compares each answer with the reference.

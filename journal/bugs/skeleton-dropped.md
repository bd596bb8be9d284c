# The whole skeleton is dropped, and checks fail until it is read again

State: partly fixed. X27.

**Found by.** Earlier tests and a reading of the journal and documents.

**How it showed.** After one new arrow, 63% of checks on `mesh` failed for 29 s while the node reported SERVING. So did 72% for 15 s after a large
import, and many at a lone node's start.

**Cause.** Any link that the graph lacked cost the whole graph. Walking every group is exact, but several times the work, so a busy node is
overloaded.

**Fix.** The graph is [extended while it serves](../skeleton-tracks.md). A new schema or a slow import costs only the sets that need the missing links, until those have been read into it.

**Tried, or ruled out.** 0388a78 filled a second graph beside the first. That took twice the memory, so a skeleton of over half its budget was still dropped, and so was one that could not read an import in time.

**A second fix.** An import that was too large to name its lists did not name its kinds either, so all links were done without if it took over 5 s to read. Its record now names the kinds of its inner objects however many those are. An earlier release takes that form for no names at all, as before.

**Tried since.** "skeleton: keep an import's kinds however long it takes to read", which the next commit reverts, took away the 5 s after which those kinds are given up. The log's later records then wait behind the import, so the skeleton serves no kind at any fresh snapshot.
`TestASlowImportLeavesTheRestInUse` and `TestAnImportThatIsSlowToReadCostsOnlyItsOwnKinds` failed, and the expected failure below stayed. The links must be read before the commit, as [a busy node does](../import-ahead.md), or else be walked until they have been.

**Cost.** Still open: the imported kinds themselves are walked if reading them takes over 5 s, and so are all kinds if a node of an earlier release took part in the import. Also, a lone node serves before it has a skeleton, and an arrow that every busy check needs is walked until its links have been read.

**Test.** `TestASchemaThatNeedsOtherLinksLeavesTheRestInUse` and `TestAnImportThatIsSlowToReadCostsOnlyItsOwnKinds` hold the fix, and `TestRandomCasesMatchTheReferenceWhileLinksAreLacking` holds
the answers. `TestTheSkeletonFollowsChangesOfSchema` counts the reads. `TestASlowImportLeavesTheRestInUse` and `TestALoadThatCannotNameItsInnerListsNamesTheirKinds` hold the second fix. `TestAKindStaysInUseWhileItsImportIsRead` is expected to fail. Searching such a kind meanwhile would be wrong, since any of its objects may have gained a link, or a condition on one, that the graph lacks.

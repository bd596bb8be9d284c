# The whole skeleton is dropped, and checks fail until it is read again

State: partly fixed. X27.

**Found by.** Earlier tests and a reading of the journal and documents.

**How it showed.** After one new arrow, 63% of checks on `mesh` failed for 29 s while the node reported SERVING. So did 72% for 15 s after a large
import, and many at a lone node's start.

**Cause.** Any link that the graph lacked cost the whole graph. Walking every group is exact, but several times the work, so a busy node is
overloaded.

**Fix.** For a change of schema, the layout does without only the sets that need the missing links, and the graph goes on serving while a successor is
filled beside it (`skeleton/successor.go`). On `mesh` at 5 million relationships and 20,000 checks/s, with `pemba serve` and the generator on three
cores, one run of 25 s failed 52,520 checks on 0d57b4c, and none with the fix.

**Tried, or ruled out.** Reading only the missing links into the serving graph needs no second copy, but rewrites much of the package
(`journal/unshipped/skeleton-tracks.md`). Doing without the kinds that a slow import touches would not help `mesh`, whose imports touch the groups.

**Cost.** The skeleton takes twice its memory during the change. Still open: a skeleton that takes over half of its budget is dropped as before; so is
one that cannot read an import within 4 s and the time of a fill; and a lone node serves before it has one. An arrow that every busy check needs is
also walked until the successor is ready.

**Test.** `TestASchemaThatNeedsOtherLinksLeavesTheRestInUse` failed without the fix, and `TestRandomCasesMatchTheReferenceWhileLinksAreLacking` holds
the answers. `TestTheSkeletonFollowsChangesOfSchema` now counts successors where it counted drops. `TestASlowImportLeavesTheRestInUse` is marked as
expected to fail.

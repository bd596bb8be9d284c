# A check that needs a dead node times out, and is not refused

State: open.

**Found by** [the runs with 30 billion relationships](../thirty-billion.md).

**How it showed.** With one cell and one node dead, callers saw their own deadlines, and no `UNAVAILABLE`. No answer was wrong.

**Cause.** A node refuses such a check after 4 s. The Go client and the proxy then try other nodes, and each waits for the same owner as long.

**What would fix it.** Nothing has been built. Giving up after one slow refusal would also give up where only the first node is cut off. A node could instead refuse at once when every holder has been down for 4 s already.

**Test.** `TestACheckThatNeedsADeadOwnerIsRefusedBeforeItsDeadline` is marked as expected to fail.

# A start waited for the log before it read its disk

State: fixed.

**Found by** a run on real machines.

**How it showed.** After every process restarted under the peak, checks failed for 17 s.

**Cause.** The skeleton's keeper had no head until the log had a leader, so it did not open its file until then. The store meanwhile loaded the lists that the skeleton stands in for, dropped them when it came, and loaded others.

**Fix.** The keeper begins at the disk's own head, and tells the store at once what it will spare. It publishes nothing until the log has vouched for that head. [overlapped-start.md](../overlapped-start.md) has the figures.

**Cost.** None that we know of.

**Test.** `TestASavedSkeletonWaitsForALogThatIsLate` and `TestASkeletonIsRestoredBeforeTheLogComesAndServesOnlyAfter`.

# A read just after a write's limit missed the write

State: fixed in the manual. It was never released.

**Found by** an independent tester (a model), working on [late writes](abandoned-write-lands-late.md).

**How it showed.** The manual said that a fully consistent read "of a later time" than `Pemba-Not-After` shows for good whether the call was saved. A caller cannot see a snapshot's time, so it would read as soon as it had given up.
On five regions whose voters' syncs took 600 ms, 8 of 10 such checks were denied, and a later check allowed. With sound disks, none of 20 was.

**Cause.** The leader judges the limit when it orders a write, which is committed later. A fully consistent read covers only what is committed, and accepts a head whose time is up to a second old. No revocation was undone, since a later one is ordered after the write.

**Fix.** That second is a bound, so the manual now says to wait for it. To make every fully consistent read wait for all that the leader has ordered would put a sync of the disks in each.

**Test.** `TestAFullyConsistentCheckThatIsSentASecondAfterNotAfterSettlesTheWrite`, whose three cases fail without the wait.

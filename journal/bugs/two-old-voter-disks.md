# A cold start believed two old disks

State: fixed. X1.

Found by earlier tests and a reading of the journal and documents, and later shown on real processes by an independent tester (a model).

**How it showed.** Three of five voters acknowledged a revocation. All restarted, two of the three from older copies of their disks, and the third was 15 s late.
After 2 s the other four went on without the write, and its token allowed.

**Cause.** `recovery.Survey.Verdict` had a verdict, `Linger`, that took three restarted witnesses at their word after a wait of 2 s. That is right for one old disk. The promise is for any minority.

**Fix.** One inequality replaces the three cases, and the wait is gone. The voters that are missing, those known to have lost entries, and as many restarted ones as could still have old disks
must together be fewer than a quorum.

**Cost.** Availability. A cold start of five needs all five voters, where four were enough. With one of five down, two that restart together wait for it too. `pemba voter override` ends either wait.
Groups of one to four wait no more than before.

**Tests.** `TestColdStartWaitsForTheOnlyDiskThatHasAWrite` failed before the fix. `TestFloorCoversEveryCommittedEntry` had excused exactly this case, and no longer does.
Two cases of `TestColdStart`, and `TestNoOverrideIsAdvisedDuringAnOrdinaryRecovery`, expected four of five to resume. They now expect four to wait and say so, and five to resume.
With this fix taken out, the simulation's `TestVoterSeeds` finds the loss in its first four seeds. The script now passes.

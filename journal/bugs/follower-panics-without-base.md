# A backup panicked when its only base was moved

State: fixed. CB2, I24.

Found by an independent tester (a model), working on backups.

**How it showed.** `index out of range [-1]` within 10 s.

**Cause.** The follower took the last of its bases without looking whether there was one.

**Fix.** It takes a new base if it has none, or if the newest lacks a file. If it has none and can get none, it ends with an error, so that the cluster does not report a backup.

**Cost.** None.

**Test.** `TestAFollowerReplacesItsOnlyBase`.

# A node threw away its saved skeleton if the voters started over 5 s after it

State: fixed. 179c1c54 has it.

**How it showed.** After a power cut, nodes that came up 8 s before their voters logged that the saved skeleton "cannot be confirmed", and read it from the cell again. Under load they were then not healthy after 60 s, against 4 s.

**Cause.** A saved file is checked against the log's record at its revision. That check waited 5 s, as a client's call does, and its timeout counted as a mismatch.

**Fix.** `Replica.Identify` waits without a limit until the node's disk has the revision, or the node is fresh without it. Only the second shows that the file is of another history. A node that is not fresh answers no check, so the wait costs nothing.

**Test.** `TestASavedSkeletonWaitsForALogThatIsLate` fails without the fix. We expected saved halos to go the same way, since they use the same check, but `TestSavedHalosWaitForALogThatIsLate` passes without the fix too. It stays as a guard.

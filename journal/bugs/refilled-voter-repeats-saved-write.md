# A refilled voter had a saved write applied a second time

State: fixed.

**Found by** an independent tester (a model), who read the code behind "at most once for each request", and then showed it on real processes.

**How it showed.** One write of over 1 MiB, with no key, granted Eve access. Its region was cut off for 46 s just after the write had left. The grant was committed, and another client revoked it. When the cut healed, the first call succeeded at a new revision, and Eve was allowed again. It needed a short `log_tail`, and a log that was busy enough for the leader to forget the write's id. It showed in both of two runs.

**Cause.** A voter learns a request's outcome from the batch that decides it. A voter that takes a snapshot never applies the batches that the snapshot covers, so it kept the request and sent it again. The leader called that copy too old. The node had sent only one copy, so it took the verdict as proof that nothing was saved, and prepared the write anew.

**Fix.** A snapshot marks each request that has been sent. For such a request the voter passes on a receipt or a conflict, which the leader gives only while it would remember a commit. Any other refusal becomes "may or may not be saved". The node already had that rule for copies of its own.

The tester suggested ending all such requests at the snapshot. That would also have failed the writes whose receipts the leader still has.

**Cost.** None, but that such a write, if it was never saved, now fails where it used to be tried again.

**Test.** `TestAVoterThatSkippedItsWritesCommitDoesNotSayThatItWasRefused` failed without the fix.

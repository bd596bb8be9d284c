# Asking an empty node about an erasure panicked

State: fixed.

Found by an independent tester (a model).

**How it showed.** A node with an empty disk, which had yet to hear from the log, dropped the connection of `pemba erase --confirm`. The command then blamed its own flags.

**Cause.** The handler decoded the token with the cluster's identity, which such a node does not have.

**Fix.** It first gets the log's latest snapshot, or answers 503.

**Cost.** One round trip to the log for each question, which comes every 10 s.

**Test.** `TestANodeThatHasNotReachedTheLogSaysSoOfAnErasure`.

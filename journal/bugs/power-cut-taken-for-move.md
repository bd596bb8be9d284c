# Clients refused their cluster after each power cut, if a voter had an address that a move had left

State: fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster was moved and promoted. One voter later went back to its old address, with no outage. After a plain power cut the cluster had a new ID, and a running proxy refused it until it was promoted.

**Cause.** A voter inferred that a move had just been declared from a member whose address the move had left. It keeps those addresses for ever, so every cold start was marked as a [fork](../succession.md).

**Fix.** The voter notes the declaration on its disk, and clears that once it has applied a sitting leader's batch. The mark no longer depends on whether the log has recorded the new addresses first, either.

**Test.** `TestAPowerCutIsNoForkThoughAVoterIsAtAnAddressThatAMoveLeft` failed without the fix.

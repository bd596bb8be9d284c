# A node acknowledged a write, and then refused a check with its token

State: fixed.

**Found by** `TestANodeThatMissedASwapFindsTheVoterInItsConfigFile`, which was then loosened. An independent tester (a model) showed it with a plain pause of 6 s.

**Cause.** A write needs only a voter. So its reply could come before the node's next proof of freshness, and a node without a proof refused at once.

**Fix.** If the log has acknowledged one of its writes within the last second, such a node lets a call with a token wait up to 2 s for the latest snapshot. A node that is cut off still refuses at once. The test is as it was.

**Cost.** A node that is over 5 s behind and still takes writes may refuse such a call 2 s later than it did.

**Test.** `TestANodeThatAcknowledgesAWriteAnswersACheckWithItsToken` failed before the fix.

# A new leader's certain rejection reached the caller as "may or may not be saved"

State: fixed. It was never released.

**Found by** a run of CI, in which `TestANodeThatMissedASwapFindsTheVoterInItsConfigFile` failed. With logging added, it then failed 2 runs of 48.

**How it showed.** A node woke, sent a write to a voter that had just been killed, and sent it again to the new leader. The write failed, and had not been saved.

**Cause.** That leader [trusts no limit from before it](new-leader-forgets-stood-time.md), and called the write too old. A node that has sent two copies must doubt that verdict, which usually means that the log has forgotten whether the first was committed.

**Fix.** Here the leader has just looked the id up, within its window, so it answers with a conflict. The node then makes the write again. The horizon still stops any later copy.

**Cost.** None.

**Tests.** `TestAWriteWhoseLimitMayHavePassedIsRejectedForCertain` fails without the fix. The test that failed is unchanged, and it and its sibling then passed 192 runs. No independent tester has tried this fix.

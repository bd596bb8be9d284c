# A cluster that restarts soon after a change of schema refuses checks for minutes

State: fixed. de224f49 has it.

Found by cutting the power of five regions [on real machines](../peak-on-real-machines.md#power-cuts-after-a-change-of-schema), with 200 million tuples.

**How it showed.** Every check failed after the restart, and nodes were healthy only after 95 to 143 s. No answer was wrong, and no write was lost.

**Cause.** A saved skeleton was thrown away if the schema had changed since. No node had saved one that it could use in the four minutes after the change, because of [skeleton-not-saved-again](skeleton-not-saved-again.md). A node that is building its skeleton takes no check stream, even if no other node does.

**Fix.** A saved skeleton is extended to the new schema. Tracks go by the names of kinds, so the whole log is replayed under the newest plan. A track ends if that plan lacks its kind, since the replay could not make its deletions.
A kind that the saved plan lacked gets all its links from the replay. Only a kind that existed, and that the skeleton did not hold, is read from the owners.

**A first try** still threw the file away if an import had come before the new schema, and both the script and the simulation met that at once. Only the import's list of kinds depends on its plan, so it is now taken to concern them all.

**The halo** was thrown away too, and is now kept. The log is replayed under the newest plan, and each list that it names is read again. So are all lists of a type whose layout has changed, or that has lost a kind, since the replay cannot see that kind's deletions. `TestASavedHaloIsUsedOnlyIfItIsBeyondDoubt` and `TestASavedHaloKeepsNoRowOfAKindThatWasDroppedMeanwhile` hold that.

Neither fix was run at 200 million.

**Test.** `TestASavedSkeletonIsExtendedToANewSchema` fails without the fix. `TestRandomCasesMatchTheReferenceAcrossRestarts` holds skeletons that were restored across random schemas to the reference.

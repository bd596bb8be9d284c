# A cluster that restarts soon after a change of schema refuses checks for minutes

State: fixed. de224f49 has it.

Found by cutting the power of five regions [on real machines](../peak-on-real-machines.md#power-cuts-after-a-change-of-schema), with 200 million tuples.

**How it showed.** Every check failed after the restart, and nodes were healthy only after 95 to 143 s. No answer was wrong, and no write was lost.

**Cause.** A saved skeleton was thrown away if the schema had changed since. No node had saved one that it could use in the four minutes after the change, because of [skeleton-not-saved-again](skeleton-not-saved-again.md). A node that is building its skeleton takes no check stream, even if no other node does.

**Fix.** A saved skeleton is extended to the new schema. Tracks go by the names of kinds, so the whole log is replayed under the newest plan. A track ends if that plan lacks its kind, since the replay could not make its deletions.
A kind that the saved plan lacked gets all its links from the replay. Only a kind that existed, and that the skeleton did not hold, is read from the owners.

**What is left.** The file is still thrown away if an import and then a schema have both come since the save, because that import's rows are laid out for the earlier plan. A saved halo is still thrown away after any new schema.
Both are now saved again as soon as they are whole under the new schema, which a busy node spreads over up to a minute. The fix was not run at 200 million.

**Test.** `TestASavedSkeletonIsExtendedToANewSchema` fails without the fix. `TestRandomCasesMatchTheReferenceAcrossRestarts` holds skeletons that were restored across random schemas to the reference.

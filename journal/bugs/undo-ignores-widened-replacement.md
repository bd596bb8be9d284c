# Undo gave back a grant whose replacement was revoked, if one write had altered both

State: fixed. It was a gap in [an earlier fix from the work on the fourth version](undo-misses-lost-replacement.md).

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Cy was in `sales` for good, and in `legal` for an hour. One write gave `sales` a grace period, and made `legal` lasting. She was later removed from `legal`. An undo of that write with `--allow-skips` put her back in `sales` for good.

**Cause.** Rows that were altered side by side never counted as each other's replacements, whichever way they were altered.

**Fix.** An altered row counts as the replacement of another if it may have gained, by a later expiry or a changed condition, and the other may have lost.

**Ruled out.** Counting every widened row against all the others would keep a bad write that extended a whole list from being undone, once any one of its rows had been touched.

**Cost.** Two conditions cannot be compared, so a write that changed a whole list's conditions counts as both. Once one of its rows is contested or has expired, the others with the same object or subject are skipped.

**Test.** One case of `TestAnUndoBringsBackNoGrantWhoseReplacementWasLost` fails without the fix, and the model of `TestUndoFollowsItsRule` has the new rule for expiry. `TestAnAlteredRowReplacesAnotherOnlyIfItGainedAndTheOtherLost` covers conditions. The script passes.

# An undo of several writes missed a replacement that they had widened and then limited

State: fixed. It was a gap in [an earlier fix from the work on the fourth version](undo-ignores-widened-replacement.md).

**Found by** an independent tester (a model), working on that fix.

**How it showed.** One write moved Cy from `sales` to a temporary place in `legal`, which it made lasting. The next limited that to ten minutes, and she was then removed from it. An undo of both writes, with `--allow-skips`, put her back in `sales` for good.

**Cause.** Whether a row had gained was judged only by its states before and after the whole selection.

**Fix.** Every state that a selected change gave it counts.

**Cost.** An undo holds, and is charged for, each earlier condition and expiry of a row that the selection wrote more than once.

**Test.** One case of `TestAnUndoBringsBackNoGrantWhoseReplacementWasLost` fails without the fix, and the model of `TestUndoFollowsItsRule` has the new rule. The script passes.

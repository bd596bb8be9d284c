# Undo missed an expired role that the selection also named

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Ana was a viewer and a temporary editor. A job removed the viewer, and the editor expired. An undo of the job made her a viewer for good, with nothing skipped, if its range had one more write that changed nothing.

**Cause.** There were three. A role that the selection only deleted was judged neither as a role nor as a [replacement](undo-misses-lost-replacement.md). A replacement that was deleted after its expiry passed for one that was deleted while it held. With a relation in the filter, roles were read at the row's last naming, when they might have expired.

**Fix.** To delete a row that has expired now changes nothing in the undo either. A role counts unless the selection made it, or named it before its expiry. Roles are read at the row's first naming.

**Cost.** One more read for each such role that the selection named, and more rows are skipped.

**Tests.** `TestAnExpiredRoleCountsInAnUndoThoughASelectedWriteChangedNothingBesideIt` and `TestAnExpiredRoleCountsInAnUndoThoughTheKeyHadDeletedItBeforeItCame` failed in the tester's four forms. `TestAWrongExpiryIsUndoneThoughItsRowWasThenTidiedAway` guards against skipping too much.

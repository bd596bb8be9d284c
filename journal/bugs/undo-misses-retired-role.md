# Undo gave back access once an expired role had left the schema

State: fixed.

**Found by** an independent tester (a model), working on the fixes of undo.

**How it showed.** Ana's row as a viewer had been removed because she was an editor with an expiry. After that expired and `editor` was renamed, dropped or made plain, an undo made her a viewer for good.

**Cause.** Possible roles were listed from the newest schema.

**Fix.** They are listed from the schema of the snapshot in which they are read.

**Cost.** An undo opens that snapshot even if no role can expire.

**Test.** `TestAnExpiredRoleCountsInAnUndoThoughTheSchemaHasRetiredIt` fails without the fix.

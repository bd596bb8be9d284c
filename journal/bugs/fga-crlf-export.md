# A cut OpenFGA export with Windows line ends was imported without its bans

State: fixed.

**Found by** an independent tester (a model), working on the fix for [cut stores](import-changes-rows.md).

**How it showed.** An export that had been saved with CRLF, and cut between two tuples, was imported. The user whose ban was cut off was allowed.

**Cause.** An export was known only by its exact bytes, with LF.

**Fix.** Any line end counts, and so does a comment above the export.

**Cost.** None.

**Test.** `TestAnExportThatIsCutAmongItsTuplesIsRefused` now has six forms, and fails without the fix.

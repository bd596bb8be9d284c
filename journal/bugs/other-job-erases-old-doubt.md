# Another job erased the doubt of an earlier release's import

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** 0d57b4c's `pemba import - --overwrite` committed, and was killed before it heard so. A user was revoked. After the upgrade an unrelated import from a pipe ran in the same folder.
The first import's `--resume`, with its rows in another order, then gave the access back.

**Cause.** A run that replaces a note keeps only the name of the load that was in doubt, and an old note has none. An old note [under another epoch's name](resume-misses-old-note-in-later-epoch.md) was simply removed.

**Fix.** Both are set aside like any other doubt, and one without a name stops a resumed run whose own note does not vouch for its rows.

**Cost.** For a day after such a note is replaced, `--resume` with those file names fails unless its own run has sent its commit. Leaving the flag out still works.

**Tests.** `TestAReleasedRunStaysInDoubtAfterOthersWithItsFileNames` and `TestTheNoteOfAReleasedProgramIsFoundInAnyEpoch` fail without the fix. The second used to expect that another run ends the doubt at once, and now expects that of a day.
The tester's script passes, in both of its modes.

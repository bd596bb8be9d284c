# `import --resume` committed a run again if its rows came in another order

State: fixed. Found in the work on the fourth version.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** An import from a pipe committed, but its reply was lost. A row was revoked. `--resume` with the same rows in another order, or with one more, committed them again.

**Cause.** A load is named by its content, so other content was a new load, although the note said that the run's commit was in doubt.

**Fix.** The fix of [resume-shared-note](resume-shared-note.md) covers it: a note that is in doubt about other rows ends a resumed run with an error.

**Cost.** Such a run must be made afresh, once the operator has looked.

**Test.** The case "in doubt" of `TestAnotherJobsNoteCommitsNoRunTwice` takes the same path, and fails without that fix.

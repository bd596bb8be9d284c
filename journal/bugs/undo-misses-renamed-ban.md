# An undo missed a lifted ban whose relation had been renamed

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A group lost its access by mistake, the ban on one member was tidied away, and `banned` was renamed to `blocked`. The undo put the group back with "skipped 0", and that member was allowed.

**Cause.** Only the newest schema was asked which relations hold bans.

**Fix.** A relation holds bans, or is followed by an arrow, if that is so under any schema since the first selected change.

**Cost.** An undo compiles each schema of its period, and skips a few more rows after a ban or an arrow has been dropped.

**Test.** `TestAnUndoSeesABanThatWasLiftedUnderAnEarlierSchema` fails without the fix.

# A clean status had `null` for its problems

State: fixed. It was never released.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Scripts that wait for `"problems": []` waited for ever.

**Cause.** `slices.Concat` of empty slices is nil.

**Fix.** The list is only appended to.

**Cost.** None.

**Test.** `TestACleanReportHasAnEmptyListOfProblems` fails without the fix.

# An OpenFGA store's tests of lists passed though a server would refuse them

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** `pemba validate` passed a list with a misspelt type or relation if it was expected to be empty, and any `list_users` without a `user_filter`.

**Cause.** A list is judged by checking each candidate, and there were none.

**Fix.** Each list's request is first validated as a check's is, and a missing filter fails.

**Cost.** None.

**Test.** Three rows of `TestAStoreIsTranslatedOrRefusedByName` fail without the fix.

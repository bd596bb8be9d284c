# An unset variable widened an undo, or saved the wrong snapshot

State: fixed. X70.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** `--object "$DOC#viewer"` with `DOC` unset undid changes on every object. `pemba backup --as-of ""` saved the newest snapshot.

**Cause.** The guard on patterns looked for an empty id or relation, and not an empty type. `backup` took an empty value for no flag.

**Fix.** Both are refused, with the cause. It cost nothing.

**Test.** Three cases of `TestAuditAndUndo` fail without the fix. The script passes.

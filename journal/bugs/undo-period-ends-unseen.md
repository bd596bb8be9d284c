# An undo took back a revocation that came after its preview

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A period was previewed with an `--until` a little ahead. A correct revocation came, the period ended, and the same command with `--apply` undid that too.

**Cause.** A period that has ended needs no tokens, and that was judged at the apply. Nothing knew that it had been open at the preview.

**Fix.** No preview is given of a period that ends at a fixed time in the future. So any preview of a fixed period saw all of it. An end within a second of the log's time is waited for, since that time trails by an idle tick.

**Ruled out.** Asking for tokens for every period would break a command from the released manual that has only one meaning.

**Test.** `TestAnUndoShowsNoPeriodThatCouldEndBeforeItIsApplied` fails without the fix.

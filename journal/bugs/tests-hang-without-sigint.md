# Tests hung, and left their processes running, if SIGINT was ignored

State: fixed. Part of X45.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** Started with `&` from a script, three tests in `internal/lab/e2e` never ended.

**Cause.** A shell ignores SIGINT in such a command, and its children inherit that. The tests end each program with SIGINT, which one that had no handler for it never saw.

**Fix.** If SIGINT is ignored, the tests catch it instead, which children do not inherit.

**Cost.** None.

**Test.** `TestProgramsEndEvenIfSIGINTWasIgnored` fails without the fix.

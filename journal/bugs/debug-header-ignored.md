# SpiceDB's debug header was ignored

State: fixed.

**Found by** an independent tester (a model), comparing Pemba with SpiceDB.

**How it showed.** A check with `io.spicedb.requestdebuginfo` had no trace.

**Fix.** The header stands for `with_tracing` in CheckPermission. A key without `explain` still gets its answer and no trace, as it did before.

**Test.** `TestTheDebugHeaderGivesATraceToAKeyThatMayHaveOne`.

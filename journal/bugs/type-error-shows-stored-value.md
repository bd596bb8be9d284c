# A check's error showed a limited key a value that another type's relationship stored

State: fixed.

**Found by** an independent tester (a model), working on conditions.

**How it showed.** An imported integer of 2^53 or more was quoted as one that "may have been rounded".

**Cause.** Errors of evaluation were hidden from limited keys. Errors of a parameter's type were not, since they were thought to quote only the caller's own arguments.

**Fix.** No check's error of that kind quotes a stored value, for any key.

**Cost.** None.

**Test.** `TestAChecksErrorQuotesNoStoredArgument` fails without the fix.

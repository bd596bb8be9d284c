# AuthZEN refused a 64-bit integer in a field that nothing read

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** A gateway's time in nanoseconds failed the whole batch.

**Cause.** Any integer that a double would round was refused, anywhere in the body.

**Fix.** Such integers keep their digits, in the form that the Go client uses. So one that a caveat reads is exact, and others are ignored. One of over 64 bits is still refused.

**Rejected.** Leaving the test out. A caveat with a parameter of type `any` would have compared a rounded number.

**Cost.** None.

**Test.** `TestALargeIntegerKeepsItsDigitsAndFailsNoOtherItem` fails without the fix.

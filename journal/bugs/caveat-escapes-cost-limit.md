# A caveat escaped the cost limit

State: fixed. X96.

**Found by.** An independent tester (a model), working on limits and overload.

**How it showed.** `[x].map(a, a + a)` repeated 40 times doubled a string until the node had no memory.

**Cause.** The meter was left out because the estimate took a loop's variable for an input. CEL also prices any operation on values of type `any` at
one, so the meter alone would not have been enough.

**Fix.** A caveat that loops over a computed value is always metered. Any caveat that may be long also counts the strings and literals that it builds,
and fails past 16 MiB (`condition/growth.go`).

**Cost.** Such caveats run slower, by an amount that was not measured.

**Test.** `TestAValueCannotOutgrowTheLimit` failed in all nine cases without the fix. The script passes.

# One `==` or `in` could run for ever

State: fixed. X97.

**Found by.** An independent tester (a model), working on limits and overload.

**How it showed.** Lists that shared their parts doubled 45 times, and comparing them never ended. The key's other long checks waited behind that.

**Cause.** A check pauses only between calls, and CEL prices a list by its outer length.

**Fix.** Each list, map or string that a long caveat builds is measured, with shared parts counted each time, and may have 4 MiB. So every call ends,
and gives its core to the next pass.

**Cost.** Measuring takes time in proportion to the value, with pauses.

**Test.** `TestAValueCannotOutgrowTheLimit` failed without the fix. The script passes.

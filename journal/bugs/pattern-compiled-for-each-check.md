# A pattern with Unicode classes was compiled for each check

State: fixed.

**Found by** an independent tester (a model), working at the limits.

**How it showed.** With `^[\pL\pN._-]{1,64}@[\pL\pN.-]{1,255}$` in a caveat, each check took 10.5 ms of CPU, and a node of two threads answered 95 a second.

**Cause.** Go gives an anchored pattern a one-pass form, in which each repetition has its own copy of the class. The cache's estimate of that passed its whole 32 MiB, so the pattern was never kept. Three smaller ones made it clear itself at each miss.

**Fix.** A pattern whose copies could pass 1 MiB is compiled behind an empty group, which means the same and keeps Go from making that form. A full cache drops only as many patterns as it must.

**Cost.** Such a pattern is matched by Go's general machine, which was not timed against the one-pass form. Patterns of over 200,000 steps in all still do not fit together.

**Test.** `TestPatternsThatRepeatLargeClassesAreCompiledOnce` failed before the fix. It also compares the matches with those of the plain pattern.

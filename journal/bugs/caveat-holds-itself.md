# A caveat could overflow the stack, and end the process

State: fixed. It has no X number.

**Found by.** A reading of CEL's source, while bounding the size of values.

**How it showed.** `optional.of(x).optMap(a, a + [a] == [[]])` and its like, with `x` an empty list, ended the test's process with a fatal stack
overflow. It was not tried on a real node.

**Cause.** `optMap` keeps its variable in a loop's accumulator, and CEL changes an accumulator in place if it begins as an empty list. So `a + [a]`
made a list that held itself, and `a + [1]` changed `a`.

**Fix.** Such a binding is rewritten as a loop over one item (`condition/loops.go`).

**Test.** `TestANamedEmptyListIsNotChangedInPlace` crashed without the fix.

# A constant list in a loop failed a caveat's checks

State: fixed. The fix of X96 caused it.

**Found by.** An independent tester (a model), working on schemas and caveats.

**How it showed.** `xs.all(x, x in [2,000 strings])` with 600 items passed the 16 MiB limit on what an evaluation builds. 0d57b4c answered it.

**Cause.** The list was built and counted anew on each turn, and nothing was ever given back.

**Fix.** A list or map of constants is built once, with the program, and is not counted. What the other literals take is given back when the call
that they were built for gives a boolean or an unknown, which cannot hold them.

**Cost.** A prepared caveat keeps its constants, in proportion to its text. Strings that a loop builds still count on every turn.

**Test.** `TestALiteralInALoopIsNotCountedOnEveryTurn` failed in all five cases without the fix. The script passes.

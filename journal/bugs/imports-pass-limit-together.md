# Imports at the same time took an object past its limit

State: fixed, for up to 24 at once.

**Found by** an independent tester (a model), reading the validation of imports. A test then showed it.

**How it showed.** Four imports were all taken, though the object had room for one. Past 384 MiB, checks that read an object fail.

**Cause.** Each measured the object once, before any had committed.

**Fix.** An import *crowds* an object that has no room for 16 like it. A load's validators add up what the log then gives that object, and start again once it may not fit. A stream that crowds one conflicts with any other import.

**Ruled out.** A stream could claim the object against writes too, as a large write does. But its validation is long, so steady small writes could starve it.

**What is left.** Over 24 streams at once, each with up to a million subgroups of one object, could still pass 384 MiB.

**Test.** `TestImportsAtOnceDoNotTakeAnObjectPastItsLimit` fails without the fix.

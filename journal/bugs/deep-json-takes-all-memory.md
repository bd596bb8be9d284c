# Contexts that were nested 9,990 deep took a node past its memory

State: fixed.

**Found by** an independent tester (a model), working on memory and limits.

**How it showed.** 100 checks of 20 kB took 1 GB before they were refused.

**Cause.** protojson recursed up to 10,000 deep, on a stack that nobody paid for.

**Fix.** It stops at 128 messages, which is twice what the deepest legal context needs.

**Cost.** A context that is nested past that is refused in protojson's words, and not by the limit's name.

**Test.** `TestAContextFarPastTheLimitOnNestingIsNotDecoded` fails without the fix.

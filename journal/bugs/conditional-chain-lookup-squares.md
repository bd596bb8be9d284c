# A lookup down a chain of conditional links grows as the square

State: open, and no fix was tried. It is a part of [X35](lookups-grow-as-the-square.md). The answers are right.

**Found by** an independent tester (a model), working on the answers to queries.

**How it shows.** With `viewer + parent->view` and a condition on each `parent`, LookupResources takes 2.4 s for a chain of 1,000 folders, and 30 s for 4,000. With plain links, 4,000 take 0.17 s. `parent.all(view)` is like it.

**Cause.** The walk does not evaluate conditions, so each folder below one takes a whole check, which passes through all that is above it.

**Why it stays.** The walk would have to evaluate conditions itself, or carry a conditional result from a folder to its children. That is one more way to an answer that must agree with the check engine, for the sake of speed on chains far deeper than real folders.

**Test.** `TestALookupDownAConditionalChainTakesNoCheckForEachResult` is expected to fail.

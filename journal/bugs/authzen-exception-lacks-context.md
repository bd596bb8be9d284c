# AuthZEN's subject search showed a conditional ban as certain

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** A user was excepted from `everyone` for want of a value, and `missing_context` did not name it.

**Cause.** Only the id of each exception was read.

**Fix.** Their missing values are named too.

**Cost.** None.

**Test.** `TestSearchesListWhatIsAllowedInPagesOfAnySize` had expected the wrong answer. It now fails without the fix.

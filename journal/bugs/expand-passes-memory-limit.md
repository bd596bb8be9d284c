# A few hundred expansions took a node far past its memory

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on limits.

**How it showed.** 500 callers expanded a group of 2,500 members whose contexts had 4 KB, and none was refused.

**Cause.** An expansion copied each row's condition, which a tree does not use, and charged for a list only once it had all of it.

**Fix.** It keeps only ids, and charges for each later page before reading it.

**Test.** `TestATreeKeepsNoConditions` and `TestATreeIsChargedAsItIsRead` fail without the fix.

# A check could miss a user's ban or grant while that user joined their first group

State: fixed. No release had it.

**How it showed.** It was found by reading the code. Eve is banned from a public document, and is in no group. If a write put her in one during the microseconds of her check, the check could allow.

**Cause.** A batch looked up its subjects' numbers, and then read its resources' lists. Between the two, the log could give Eve a number, and a check or the store could number the document's list. The list then named her by a number that the batch did not know.

**Fix.** A batch that reads a numbered list looks again for a subject that had no number.

**Test.** `TestABatchFindsASubjectThatIsNumberedWhileItRuns` makes the write between those two steps.

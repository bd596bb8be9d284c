# The trace of an allowed check went round a cycle and never showed the grant

State: fixed. X119.

Found by an independent tester (a model), working on checks and lookups.

**How it showed.** Two groups held each other, and one held a team with the user. The trace showed only the two groups, with no cut.

**Cause.** An operand was read only up to the first way whose check said yes, and kept 16 such ways. On a cycle those may all rest on the set itself. The search for a proof then failed, and a circular way was shown as the whole reason.

**Fix.** When no kept way can be proved, the operand is read to its end with every way that may hold. A step that still has no proof is marked as cut.

**Cost.** A set on a cycle may be read twice. The search goes in depth, so in a ring of thousands the 5 s may pass before it comes back to the way out, and the trace is then cut.

**Test.** `TestATraceLeavesACycleForTheGrant` has the way out in a later kind, past the kept ways and on a later page, for allowed and conditional answers. It fails without the fix, and the script passes.

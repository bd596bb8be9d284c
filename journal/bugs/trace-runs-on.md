# A trace of a long cycle held a core past every deadline

State: fixed. X100.

Found by an independent tester (a model), working on checks and lookups.

**How it showed.** A traced check on a ring of 4,000 groups took 32 s, and went on after its caller had left.

**Cause.** For each set on the path, the search for a proof went round the whole ring, failed, and forgot that. It looked at the deadline only when it read relationships, and all had been read.

**Fix.** The search looks at the deadline at each set, and what fails with no other set being proved is not tried again.

**Cost.** None.

**Test.** `TestARingIsSearchedOnceAndIsNotPassedOffAsAGrant` and `TestTheSearchForAGrantEndsAtTheDeadline` fail without the fix. The script passes.

# A lookup at a snapshot from before a change of schema grows as the square

State: open. No fix was tried. The answer is right, and 0d57b4c does the same.

**Found by** an independent tester (a model), working on lookups.

**How it showed.** Over one chain of 300 folders with an inherited ban, LookupResources at an exact snapshot took 0.3 to 0.6 s on two nodes. After a schema that took the ban's arrow out, the same lookup took 42 to 51 s, on shared cores.

**Cause**, by reading. A node keeps no copies for a snapshot from before the lists' layout changed, so each check fetches every list of the chain again.

**What a fix needs.** The checks of one lookup would have to share what they fetch, within the lookup's budget of memory.

**Test.** `TestALookupFromBeforeAChangeOfSchemaFetchesNoMoreThanItDid` is expected to fail.

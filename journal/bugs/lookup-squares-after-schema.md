# A lookup at a snapshot from before a change of schema grows as the square

State: fixed by [subproblems](../subproblems.md). The answer was right, and 0d57b4c does the same.

**Found by** an independent tester (a model), working on lookups.

**How it showed.** Over one chain of 300 folders with an inherited ban, LookupResources at an exact snapshot took 0.3 to 0.6 s on two nodes. After a schema that took the ban's arrow out, the same lookup took 42 to 51 s, on shared cores.

**Cause**, by reading. A node keeps no copies for a snapshot from before the lists' layout changed, so each check fetches every list of the chain again.

**Fix.** Such a check now asks subproblems, and the node caches their results under each schema's revision, so the lookup's checks share them. Each still walks its own chain, as it does at the present snapshot.

**Test.** `TestALookupFromBeforeAChangeOfSchemaFetchesNoMoreThanItDid` counts the requests, and failed before.

# A change that deleted many objects never ended beside other writes

State: fixed.

**Found by** an independent tester (a model), working on changes.

**How it showed.** Beside 40,000 unrelated updates a second, a change that deleted 100 users never returned, and they kept their access.

**Cause.** Each of its 200 filters read the log since the last attempt by itself, so each attempt took longer than the one before.

**Fix.** An attempt reads the log once, for all of its filters.

**Cost.** None.

**Test.** `TestAChangeReadsTheLogOnceForAllOfItsFilters` failed before the fix.

# The error for a cycle through a ban named folders that were on no cycle

State: fixed.

**Found by** an independent tester (a model), working on the fixes of queries.

**How it showed.** A check below a folder that bans its own viewers listed the folders in between, and from 12 levels down nothing of the real cycle.

**Cause.** A visit that only passes on its child's value shares that child's gate, and every visit with a gate on the cycle was named.

**Fix.** Naming starts at the first visit that the cycle leads back to.

**Cost.** None. On a cycle so long that a visit on it is postponed, the names may start at that visit.

**Test.** `TestACycleAboveAChainIsNamedWithoutTheChain` fails at 20 and 300 levels without the fix.

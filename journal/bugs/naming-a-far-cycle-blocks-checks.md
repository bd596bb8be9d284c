# Naming a cycle at the end of a long chain blocked the key's other checks

State: fixed. Caused in the work on the fourth version, by removing the limit on depth.

**Found by** an independent tester (a model), working on the fixes of queries.

**How it showed.** Below a chain of 100,000 folders whose top one bans its own viewers, a check took 98 s to fail, and the key's other long checks waited for its core.

**Cause.** Lists hold no names, so the error reads each level on the way to the cycle. Nothing bounded that, and it did not heed the check's 30 s.

**Fix.** Naming reads at most 1,000 pages and heeds the deadline.

**Cost.** A cycle that is over 1,000 levels from the checked object is named only by its types and relations.

**Test.** The last case of `TestACycleAboveAChainIsNamedWithoutTheChain` fails without the fix. It shows the bound, and not the time.

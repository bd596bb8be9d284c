# Scans grew dearer as their rows were rewritten, and kept a cluster overloaded

State: fixed. With the race detector, the test still needs more than four cores.

**Found by** `.ci/run`, where `TestChaosOnSegments` reached its timeout with the race detector.

**How it showed.** A node spent 62% of its time on scans that returned about 80 rows each. Refills took 78 and 197 s.

**Cause and fix.** [Scans of rows that are often rewritten](../rewritten-rows.md) has the four of each.

**Test.** `TestScansOfRewrittenRowsDoNotGrowDearer`, `TestAScanTakesShortStepsOverRowsThatAreGone` and `TestScansThatAreLateEverywhereAreNotMultiplied` count versions, steps and scans.

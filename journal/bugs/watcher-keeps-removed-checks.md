# A watcher kept the memory of its removed checks

State: fixed.

Found by an independent tester (a model), working on the clients.

**How it showed.** A stream that added a costly check five times a second, and removed the last ones, came to hold 389 MiB in place of 20. Another watcher was then refused. No release has the fault.

**Cause.** Removed checks were dropped when the timer for a round rang. A slow add makes a whole round, which resets that timer, so it never rang.

**Fix.** They are dropped after every whole round, whatever began it.

**Cost.** None.

**Test.** `TestRemovedChecksAreFreedWhileCostlyOnesKeepComing`.

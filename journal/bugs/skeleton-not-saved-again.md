# A busy node put off saving its skeleton for up to 19 minutes

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on restarts.

**How it showed.** A save of 13 MiB took 13 s, and the next came 264 s after a new schema, against 1 s when idle.

**Cause.** Saves take at most a twentieth of the time. A busy node spreads a save over up to a minute by sleeping, and that sleep was counted as its cost.

**Fix.** `saved.Attempt` leaves out the sleeps, and the time given way to checks. The halo uses it too. And no save begins while an import is being made: its file lacked links that it counted as saved, so the next came a minute late.

**Cost.** A busy node under heavy writes now does save about every minute or two, as the manual says, and so writes more to its disk.

**Test.** `TestASaveThatGaveWayToChecksDoesNotPutOffTheNext` fails without the fix. `TestOnlyABusyNodeSpreadsItsWrites` covers the sleeps, and `TestASkeletonIsNotSavedInTheMidstOfAnImport` the import.

# With halos, a bulk check of folders that share one huge group was mostly refused

State: fixed. de224f49 refuses even one such check.

**Found by** an independent tester (a model), working on checks.

**How it showed.** With the data of [halo-searches-one-group-again](halo-searches-one-group-again.md), over 80 of 100 items passed their 30 s on an idle cell. The same items took 8 s in all as plain walks.

**Cause.** That fix left the repeats in. Each check spent 4,000,000 steps on searching the same group again before it walked.

**Fix.** From a pass's second search on, one set in 256 is sampled. Once the searches have passed 65,536 sets again, and more again than anew, the pass walks. That also catches folders whose own groups differ and lead to the same huge one, which remembering where searches began would not.

**Cost.** Such a check still makes a few searches first. On a loaded machine the bulk check took 13 to 27 s, beside 11 s for plain walks.

**Test.** `TestSearchesOfTheHaloThatRepeatEachOtherGiveWayToAWalk` takes 770,000 steps without the fix, and under 110,000 with it.

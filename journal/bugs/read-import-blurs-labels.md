# A hierarchy that the skeleton read late had useless labels for good

State: fixed.

**Found by** the peak on one machine, in the first start after its load.

**How it showed.** Twenty warm nodes answered 73,000 of 1.5 million checks/s. Neither a rest nor another start helped.

**Cause.** A skeleton reads an import that it has missed, or that was too slow to apply. For up to 65,536 nesting links, that read flooded the labels edge by edge.
Each edge between two new groups began a part of its own, so the lower groups of `deep` ended with every origin. A denial then marked thousands of groups, where it should mark none.
That raised 49,376 labels, and a relabelling was due at 52,186, a sixteenth of all. The labels were then saved as they were.

**Fix.** Such a read has the labels computed afresh for over 2,048 nesting links, which is the bound for an import that is applied at once.
That is a part of the read, so a starting node waits for it, and it does not give way to checks.

**The rest of its kind.** A dense hierarchy that came in smaller imports or in writes was still flooded. Two hierarchies that an edge had joined for a moment also kept each other's origins.
Now [costly searches pay](../sharpening.md) for relabelling the hierarchy that they cross, whatever blurred it.

**Tests.** `TestARestoredSkeletonTellsApartTheHierarchiesOfAnImportThatItMissed` and `TestCostlyDenialsHaveTheirHierarchyRelabelled` each fail without their fix.

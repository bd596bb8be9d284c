# Where some regions had only a voter, an import was lost with a minority

State: fixed.

**Found by** an independent tester (a model), working on imports.

**How it showed.** With three voters and nodes in one region, or five voters and nodes in three, losing a minority of the regions lost an acknowledged import. Status had said that nothing was wrong.

**Cause.** The commit counted a majority of the regions that have nodes.

**Fix.** It uses [the one rule for copies](../copies.md). A layout that cannot meet it refuses large imports and restores at their start, and status names the regions that lack nodes. It fails if any rows may be in too few.

**Cost.** Such a cluster needs nodes in more regions before it can import more than 10,000 rows at once.

**Tests.** `TestNodesInAMinorityOfTheRegionsTakeNoImportAndKeepTheLog` and `TestRegionsWithOnlyAVoterCountTowardsTheMinorityThatMayBeLost` fail without the fix.

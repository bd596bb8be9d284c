# In a sharded cell, a legal chain failed after 30 s once its snapshot was a few seconds old

State: fixed. X122.

Found by an independent tester (a model), working on checks and lookups.

**How it showed.** A check through 4,900 folders with ten groups each failed with `UNAVAILABLE` on an idle cell.

**Cause.** Without the skeleton each round fetches one level, and the next pass began again at the resource. So the work was the square of the depth.

**Fix.** After 16 rounds a check keeps its long pass, and goes on from just the visits that lacked a list. That only finds lists to fetch: every answer still comes from a whole pass, which is made when the rounds have cost as much as the last one. Fetching ahead by `List.Onward` was not built, since it would follow relations that the permission does not use.

**Cost.** A deep check holds its pass's memory between rounds, which is charged to it, and may fetch some lists that its answer does not need.

**Test.** `TestAChainThatIsFetchedCostsInProportionToItsLength` counts steps, and fails without the fix. The random cases also run on a cluster that always reads ahead. The script passes.

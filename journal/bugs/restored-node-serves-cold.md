# A node with a saved skeleton said that it served before it had its subjects

State: fixed. No release has it.

**Found by** the peak on one machine, in the first start after its load.

**How it showed.** Twenty nodes reported SERVING after 6 s. They then failed 30% of 1.5 million checks/s, and a fifth of the rest took a round.

**Cause.** Their skeletons had been saved before an import of members. The wait for subjects left out those of imports, so that a run of imports could not keep a node from ever serving.

**Fix.** A node waits for the subjects of the imports that came before its start. In one region on a busy machine, SERVING then came after 22 s in place of 12, and no check failed where 7% had.

**Test.** `TestARestoredSkeletonIsNotWarmUntilItHasTheSubjectsOfAnImportThatItMissed` fails without the fix.

# The guide's table for a rename left a shortened grant in force

State: fixed. X85.

**Found by** an independent tester (a model), working on the clients and keys.

**How it showed.** One server shared under the new name. Another, a step behind, shortened that grant under the old name. The unlimited row stayed for good.

**Cause.** The table had step 2 delete the new name only on a revocation. The example program already did so on a share too.

**Fix.** The table says what the example does.

**Cost.** None.

**Test.** `TestAServerAtTheSecondStepOfARenameCanShortenAGrant` follows the printed step, and fails with the old text. The script passes.

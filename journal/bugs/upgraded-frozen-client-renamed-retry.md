# A backup did not name the clients that had written before an upgrade

State: fixed.

**Found by** an independent tester (a model), working on the fix of [frozen-client-renamed-retry](frozen-client-renamed-retry.md).

**How it showed.** As that bug, if the fifth release had applied the grant.

**Cause.** That release kept no names of writers, and nothing knew that the list was incomplete.

**Fix.** The store now tells since when it has them. A backup reads those of any earlier part of the keys' day from the trail. If the trail does not reach so far back, the restore warns that it may lack the keys from before then.

**Cost.** For a day after the upgrade, each snapshot or base reads the rest of that day's log from a voter. A node that went back to the fifth release for a while does not notice the hole in its names.

**Test.** `TestABackupFindsTheClientsFromBeforeAnUpgradeOrSaysThatItCannot` fails without the fix.

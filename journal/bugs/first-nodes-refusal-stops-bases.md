# A continuous backup got no base if its first node refused its key

State: fixed.

**Found by** an independent tester (a model), trying to break [another fix](one-nodes-key-file-ends-backup.md).

**How it showed.** The first of three endpoints had a key file without the backup's key. A new follower ended, and a running one never got another base. Once its only base had lost a file, it still told the cluster that it was current.

**Cause.** Only the following of changes turned from a refusal. And a base counted as sound for as long as it had its manifest.

**Fix.** Before each base, the follower leaves out the nodes that refuse its key. It ends if it gets no base, and none that it has still has all its files.

**Cost.** One more call to each endpoint for each base, and a short wait for one that is silent.

**Tests.** `TestABackupGetsItsBasesThoughItsFirstNodeRefusesItsKey` and `TestAFollowerEndsIfItsOnlyBaseHasLostAFileAndItGetsNoOther` fail without the fix.

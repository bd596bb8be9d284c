# One node's refusal of its key ended a backup

State: fixed. CB1.

Found by an independent tester (a model), working on backups.

**How it showed.** The first of two endpoints lacked its key file for 3 s, and the follower exited with "invalid key".

**Cause.** It returned at the first refusal.

**Fix.** It ends only when every endpoint has refused it in a row.

**Cost.** With a withdrawn key and one endpoint that is down, it keeps trying. Its alert then fires.

**Tests.** `TestOneNodesRefusalCostsABackupNothing` and `TestAFollowerEndsOnlyIfEveryNodeRefusesIt`.

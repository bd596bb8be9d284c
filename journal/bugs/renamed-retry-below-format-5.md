# After a restore into a half-upgraded cluster, a renamed client's retry undoes a revocation

State: fixed.

**Found by** an independent tester (a model), working on the fix of [keys-forgotten-early](keys-forgotten-early.md).

**How it showed.** The restore gave no warning, and the retry of a grant was applied again.

**Cause.** The names of a backup's clients need format 5, and `BeginRestore` drops them below that.

**Fix.** Below format 5 the cluster refuses a restore that brings keys, if its own clients' names are not exactly the backup's. The refusal is `UNAVAILABLE`, and names both remedies. It changes nothing, so the same command works once the upgrade has ended.

**Considered.** Refusing every restore with keys below format 5 is simpler, but would refuse the safe ones that the fifth release takes. A key that is renamed after such a restore loses its retries, as it does in any cluster.

**Cost.** A restore into a new cluster that still has a process of the fifth release may have to wait for it.

**Test.** `TestAKeyHoldsUnderAnotherNameAfterARestoreDuringAnUpgrade` fails without the fix.

**Later.** No restore is served below format 5 any more, so the refusal and that part of its test [were removed](../old-programs.md).

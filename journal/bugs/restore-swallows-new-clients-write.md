# After a restore, a new client's revocation was acknowledged and not applied

State: fixed, but for one narrow case.

**Found by** an independent tester (a model), working on the fix of [keys-forgotten-early](keys-forgotten-early.md), which had caused it.

**How it showed.** A client that was then retired had sent the same request, with the same key, after the restore.

**Cause.** A match under a former name was taken for a retry, whenever it had been saved.

**Fix.** A match that is known to be later than the restore is ignored. One case is left, for two days after a restore: a match that is older than both the newest schema and the `history` cannot be placed, and still counts. Keeping the restore's revision in the origin would end that.

**Cost.** One read of an old snapshot for such a match.

**Test.** `TestARequestFromAfterARestoreIsNoOtherClientsRetry` fails without the fix. The case that is left has no test.

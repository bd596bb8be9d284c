# After a restore, a new client's revocation was acknowledged and not applied

State: fixed.

**Found by** an independent tester (a model), working on the fix of [keys-forgotten-early](keys-forgotten-early.md), which had caused it.

**How it showed.** A client that was then retired had sent the same request, with the same key, after the restore.

**Cause.** A match under a former name was taken for a retry, whenever it had been saved.

**Fix.** A match that is later than the restore is ignored. The first fix placed a match by the newest schema, or by reading its snapshot, so one that was older than both still counted.
Now the origin keeps the revision that ended the restore. The log writes that record, and need not learn anything new: until the next schema it is the schema's own revision, and the node that writes the next one carries it on.

**Cost.** One more number in the origin, which belongs to format 5.

**Tests.** `TestARequestFromAfterARestoreIsNoOtherClientsRetry` fails without the first fix, and `TestARequestFromAfterARestoreIsNoRetryOnceItHasLeftTheHistory` without the second.

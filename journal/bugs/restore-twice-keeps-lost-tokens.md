# A second restore into an emptied cluster honoured the tokens of the writes that it lost

State: fixed. Found in the work on the fourth version.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A backup was restored, and a user revoked. The cluster was emptied, schema included, and the backup restored into it again. A check with the revocation's token allowed.

**Cause.** A restore took an empty schema for a new cluster. The second restore gave tokens the same issuer as the first, and the log still had the old idempotency keys.

**Fix.** A restore needs a cluster that has never had a schema.

**Cost.** A cluster that an application has written a schema to cannot be cleared for a restore. It must be made anew.

**Test.** `TestAClusterThatWasEmptiedTakesNoRestore` fails without the fix.

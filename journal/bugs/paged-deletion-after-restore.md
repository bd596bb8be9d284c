# After a restore, the retry of a deletion's later round was refused

State: fixed for a retry. A job that repeats all its rounds is still refused, and changes nothing.

**Found by** an independent tester (a model), who read the code of restores.

**How it showed.** A keyed round with a cursor was retried at the restored cluster, and got `INVALID_ARGUMENT` in place of its first response.

**Cause.** The cursor bears the old cluster's name and signature, and its revision is a part of the request that the key stands for.

**Fix.** A restored cluster takes another cluster's cursor in a keyed deletion. It uses the revision only to name the request, and begins the round as if it had no cursor, which is always right.

**What is left.** A job that begins again with its first round is given a new cursor, since an inherited key has a new revision. Its second round then differs from the one that its key stands for, and is refused as a reuse of the key. With new keys it goes on.
To give the old cursor, each key would have to keep its old revision, in backups and in the voters' index. To leave the cursor out of the request's hash would change the meaning of stored keys.

**Cost.** Such a round may read again what earlier ones have passed over.

**Tests.** `TestAKeyedDeletionGoesOnAfterARestoreAndRepeatsNoRound` fails without the fix. `TestAKeyedDeletionCanBeRepeatedFromItsStartAfterARestore` is expected to fail.

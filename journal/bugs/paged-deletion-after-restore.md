# After a restore, the retry of a deletion's later round was refused

State: fixed. A job from before format 5 that repeats all its rounds is still refused, and changes nothing.

**Found by** an independent tester (a model), who read the code of restores.

**How it showed.** A keyed round with a cursor was retried at the restored cluster, and got `INVALID_ARGUMENT` in place of its first response.

**Cause.** The cursor bears the old cluster's name and signature, and its revision is a part of the request that the key stands for.

**Fix.** A restored cluster takes another cluster's cursor in a keyed deletion. It uses the revision only to name the request, and begins the round as if it had no cursor, which is always right.

**A job that begins again.** Its first round was given a new cursor, since an inherited key has a new revision. Its second round then differed from the one that its key stood for, and was refused as a reuse of the key, or [under another name applied again](renamed-rounds-applied-again.md).
From format 5 a keyed round's cursor also holds a hash of that round's key, which no restore changes, and that names the next request in the place of the revision. If the log then reports a reuse, the node tries the earlier form, so stored keys keep their meaning.

**Considered.** To give the old cursor, each key would have to keep its old revision, in backups and in the voters' index. To leave the cursor out of the request's hash would give a job that sends one key with every round its first answer for ever.

**What is left.** A key from before format 5 stands for a revision that the restored cluster does not know, so that job is refused at its second round. With new keys it goes on.

**An attempt at that.** The commit "api: search for the cursor that an inherited key of a round stands for" tries each revision of the backup until the request has the stored digest. The job then passes. But the search cannot tell which cursor the job was given, so it accepts any.
A new deletion whose second round reused an old key was told that it was complete, with five rows left. The search also takes 0.9 µs for each revision, or 15 minutes for a billion, whenever a key really is reused. The next commit reverts it, and `TestAKeyFromBeforeTheUpgradeDoesNotServeAnotherRoundAfterARestore` holds that refusal.

**Cost.** Such a round may read again what earlier ones have passed over. A keyed round's cursor is 8 bytes longer, and a round that does reuse a key is evaluated twice before it is refused.

**Tests.** `TestAKeyedDeletionGoesOnAfterARestoreAndRepeatsNoRound` and `TestAKeyedDeletionCanBeRepeatedFromItsStartAfterARestore` fail without their fixes, and `TestAKeyedDeletionCanBeRepeatedFromItsStartAfterAnUpgrade` without the try of the earlier form.
`TestRoundsFromBeforeTheUpgradeCanBeRepeatedAfterARestore` is expected to fail.

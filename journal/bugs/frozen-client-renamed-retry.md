# A retry undid a revocation if its client had lost its key before the backup

State: fixed.

**Found by** an independent tester (a model), working on backups.

**How it showed.** To stop writes before a move, the key of `app` was made read-only, or removed. The restored cluster had its secret as `web`. The retry of its keyed grant was applied again, with no warning.

**Cause.** A backup named only the clients that might write at that moment. The idempotency key was inherited, but nobody looked under `app`.

**Fix.** Each node keeps the names of the last four days' writers on its timeline, which a refill copies, and a backup has those too. Earlier releases copy those entries and ignore them.
To add the read-only keys would miss a removed one. To read the names from the trail would take a pass over a day's log, which the voters need not have.

**Cost.** One small entry for each writer in each batch that a node applies. After a restore, a keyed write asks the log about each such name that is gone.
A write that a node applied before its upgrade has left no name, so for that day [the trail is read after all](upgraded-frozen-client-renamed-retry.md).

**Test.** `TestAKeyHoldsThoughItsClientWasRemovedBeforeTheBackup` takes the backup through a refilled node, and fails without the fix.

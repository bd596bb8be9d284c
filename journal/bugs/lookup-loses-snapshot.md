# In a sharded cell, a call in progress lost its snapshot when that left the history

State: fixed. X121.

Found by an independent tester (a model), working on checks and lookups.

**How it showed.** A lookup that outlasted the `history` stalled for 4 s and failed with `UNAVAILABLE`.

**Cause.** The owner of a list resolved a peer's revision through `Replica.At`, which is the gate for new reads, though the rows were pinned and still there.

**Fix.** Peers are served through `Replica.Kept`, which refuses only what has been removed. A bulk check of over 128 items now pins its snapshot, as lookups do.

**Cost.** None. A tester also saw a bulk check last over 30 s with a dead node and a short history. That was not reproduced. The limit of 30 s is each item's, and 128 run at once, so a large bulk check whose lists cannot be read lasts until its caller's deadline.

**Test.** `TestACheckInProgressFetchesFromASnapshotThatHasLeftTheHistory` fails without the fix. The script passes. The pin has no test of its own.

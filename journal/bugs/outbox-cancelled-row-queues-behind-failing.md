# An outbox row that had failed once waited behind all that kept failing

State: fixed for a row whose caller gave up. It is open for one that Pemba has failed.

**Found by** an independent tester (a model), working on [another fix](outbox-failing-row-takes-every-turn.md).

**How it showed.** With 50 deletions failing slowly, and a delivery every 3 s, a move whose caller's deadline had passed arrived after 77 s.

**Cause.** Failed rows take turns, and a delivery stops at the first that is unavailable again. A cancelled try counted as a failure.

**Fix.** A cancelled try only frees its row. Nothing has been built for the rest: until it is tried, such a row looks like the others.

**Cost.** A slow row that only hasty callers have tried keeps its place ahead of older rows, until a delivery gives it 5 s.

**Tests.** `TestADeliveryThatIsCancelledAsItClaimsARowLeavesThatFree` fails without the fix. `TestARowThatHasFailedOnceDoesNotWaitBehindThoseThatAlwaysFail` is expected to fail.

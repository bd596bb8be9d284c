# The covers' cache keeps room that a lone large call needs

State: open. No answer is wrong.

**Found by** an independent tester (a model), as a lead from reading. A test of the budget then showed it. It has not been shown on a real node.

**How it shows.** The cache may take up to 64 MiB of the memory for requests, and keeps it for five days after its last use. Beside 50 MiB of it, the smallest node refuses a lone call that needs 150 MiB.

**Cause.** The cache takes only what is spare, but nothing asks for that back.

**Tried.** Nothing, for lack of time. The budget could have the cache emptied for a waiting call, as it has idle connections closed.

**Test.** `TestTheCacheGivesWayToALoneCallThatNeedsItsRoom` is expected to fail.

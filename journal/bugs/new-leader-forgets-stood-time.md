# A new leader saved a write after its deadline

State: fixed.

**Found by** an independent tester (a model), trying [an earlier fix](deadline-ignored-in-doubt.md), whose file has the design.

**How it showed.** A delayed grant timed out while the voters' clocks were 3 s back. After a revocation and an election it was saved, and the user was allowed.

**Cause.** Only the last leader knew for how long the log's time had stood still.

**Fix.** A new leader trusts no limit from that time. A step of about a second or less still goes unseen.

**Test.** `TestANewLeaderTrustsNoLimitFromWhileTheTimeStoodStill`. The tester's script passes.

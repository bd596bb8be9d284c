# Loss on the way to the leader can hold a write for over 3.5 s

State: open.

**Found by** `TestSlowSeeds`, in one of 520 faults with 25 or 50% loss.

**How it shows.** A write and its hedges all stall on their way to the leader, while enough pings pass for that to keep the lead. No answer is wrong.

**Cause.** The followers judge the leader by their probes, which travel on other connections than the writes. Each copy of a write may be lost several times in a row, and TCP then waits up to 6.2 s.

**What was tried.** [Two kinds of hedge](../slow-leader.md#the-writes-that-still-took-over-35-s) made it rare. More copies would only make it rarer.
To bound it, a follower would have to object to a leader that leaves its write unanswered. That was not built: a sound leader holds writes back for reservations and floods, for longer than the bound.

**Test.** `TestAWriteIsPromptThoughEachCopyIsLostOnItsWayToTheLeader` is expected to fail. It makes the worst luck certain.

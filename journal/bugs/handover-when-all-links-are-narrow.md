# The leader hands over although every voter's link is as narrow as its own

State: open. It costs time, and no answer was wrong.

**Found by** seeds 910204 and 910239 of `TestSlowSeeds`, among about 280 new ones.

**How it showed.** Every voter was limited to 80 KB/s, and two terms ended. The second seed fails in a quarter to a half of its runs. The first did not fail again in 12.

**Cause.** In five traces of the second seed, the leader handed over by choice, about 6 s into the fault. Its `cost` had risen by `unreachableCost` for one or two voters, while a follower still reported 250 ms.
We take it that the leader misses reports only because its link carries the most, which would hold for its successor too.

**Fix.** None yet. `yieldLeadership` could leave unheard voters out of the comparison while commits are late, and let `fitness` decide. That has not been tried.

**Test.** `go test ./internal/lab/sim -run '^TestSlowSeeds$' -first 910239 -seeds 1 -count 10`.

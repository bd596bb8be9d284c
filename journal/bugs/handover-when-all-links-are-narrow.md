# The leader hands over although every voter's link is as narrow as its own

State: fixed. It cost time, and no answer was wrong.

**Found by** seeds 910204 and 910239 of `TestSlowSeeds`, among about 280 new ones.

**How it showed.** Every voter was limited to 80 KB/s, and two terms ended. The second seed failed in a quarter to a half of its runs. The first did not fail again in 12.

**Cause.** In five traces of the second seed, the leader handed over by choice, about 6 s into the fault. Its `cost` had risen by `unreachableCost` for one or two voters, while a follower still reported 250 ms.
We take it that the leader misses reports only because its link carries the most, which would hold for its successor too.

**Fix.** From format 4, a leader whose commits are late does not hand over for its cost, unless its disk is slow, it is on probation or it has resigned. The followers' trials decide instead.

**Test.** `TestALeaderThatMissesAVoterHandsOverOnlyOnceCommitsAreOnTime` fails without the fix. The seed runs with `go test ./internal/lab/sim -run '^TestSlowSeeds$' -first 910239 -seeds 1 -count 10`. That seed has since passed 20 runs of 20. It is not among those that `go test` runs by default.

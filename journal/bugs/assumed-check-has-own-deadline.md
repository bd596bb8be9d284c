# With no node up, a Go check that assumed relationships got `DEADLINE_EXCEEDED`

State: fixed.

**Found by** the [test of every way in](../ways-in.md).

**How it showed.** Its caller had set no such deadline, and the same check without `Assume` got `UNAVAILABLE`, which callers retry.

**Cause.** Such a check is a standard call, and the client's own limit of 10 s was a deadline on it.

**Fix.** The end of that limit is reported as `UNAVAILABLE`. The caller's own deadline keeps its code.

**Cost.** None.

**Test.** `TestEveryWayGivesUpOnAFrozenNode` and three others there fail without the fix.

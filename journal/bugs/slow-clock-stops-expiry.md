# One slow clock stopped the log's time while another voter was down

State: fixed, but for one part that is open: status does not report one wrong clock among several. `TestStatusNamesOneWrongClockAmongSeveral` is expected to fail.

Found by an independent tester (a model), working on the core.

**How it showed.** Of three voters, one was down and one was 30 minutes slow. Writes committed, and expired grants allowed.

**Cause.** The log took the lower of two clocks, and its time never goes back.

**Fix.** Between the two middle clocks of an even number, the log's time runs on by the leader's monotonic clock. A new leader continues from the batches that it has applied.
At first it took the last of those for current, and so lost the length of an outage.

**Cost.** None. If two such voters are both started anew, they [dispute the time](../log-time.md).

**Test.** `TestOneWrongClockOfTheTwoThatAreLeftNeitherStopsNorMovesTheTime` failed before the fix. The tester's script passes, by its own report.

# One slow clock stopped the log's time while another voter was down

State: fixed.

Found by an independent tester (a model), working on the core.

**How it showed.** Of three voters, one was down and one was 30 minutes slow. Writes committed, and expired grants allowed.

**Cause.** The log took the lower of two clocks, and its time never goes back.

**Fix.** Between the two middle clocks of an even number, the log's time runs on by the leader's monotonic clock. A new leader continues from the batches that it has applied.
At first it took the last of those for current, and so lost the length of an outage.

Status did not report one wrong clock among several. Each voter now compares its own with the time that the voters vouch for, and status names one that is over 2 s off (`TestStatusNamesOneWrongClockAmongSeveral`, which was expected to fail).

**Cost.** None. If two such voters are both started anew, they [dispute the time](../log-time.md).

**Test.** `TestOneWrongClockOfTheTwoThatAreLeftNeitherStopsNorMovesTheTime` failed before the fix. The tester's script passes, by its own report.

# A local cluster failed to start just after it had been killed

State: fixed.

Found by `TestAcknowledgedWritesSurviveKillingEveryProcess`, once, on a machine with five times as much work as cores.

**How it showed.** `pemba local` was started 0.4 s after every process had been killed, and a voter ended with "address already in use". No data was lost.

**Cause.** A killed process keeps its ports until it has had the processor time to end. The lock on the cluster's directory shows only that the process which started the others is gone. That the old voter held the port is inferred: the log shows the end of only one of the fifteen.

**Fix.** A cluster that is resumed first waits until nothing listens at its addresses.

**Cost.** If another program has taken a resumed cluster's port, the error comes ten seconds later.

**Test.** `TestALocalClusterWaitsForItsLastRunToEnd`, which fails in the same way without the fix.

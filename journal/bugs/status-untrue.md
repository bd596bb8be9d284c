# Status was untrue from a lagging region, in an election, and about refusals

State: fixed. X42.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** From a region whose links lag 3 s it said "0 voters of 3 work", and then hid a dead neighbour. An ordinary election was called an outage. A client's own short deadline counted as a refusal, so the documented rolling restart waited for ever. No alert saw refusals at admission.

**Cause.** Each voter was given 1.5 s, and silence was taken for death. A voter with no leader did not count as working. The meter added DEADLINE_EXCEEDED to the refusals. A call that finds no memory ends before the count of calls.

**Fix.** A report waits up to 7 s for a majority, names the delay, and marks as `unknown` the silences that it cannot judge. A majority of leaderless voters that are in touch is an election. Only UNAVAILABLE is a refusal. A new alert watches `pemba_request_refusals_total`. It comes from the [unshipped work](../status.md#from-inside-a-region-that-lags).

**Cost.** A report takes 7 s when most voters are frozen.

**Test.** `TestALaggingRegionKnowsItFromTheFirstSecond`, `TestAnElectionIsNoOutage` and `TestLoadDescribesTheLastSecondAlone` fail without the fix. The alert has not been run in Prometheus.

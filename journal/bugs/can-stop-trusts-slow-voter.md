# `--can-stop` counted on a voter behind a choked link

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** One voter of three could send only 3 KB/s. The stop of another was allowed, and the log then committed nothing.

**Cause.** A voter was judged by its lag, which shows only what it receives.

**Fix.** Status takes each voter's verdict on itself and on its peers, by the [one rule for who counts](../who-counts.md). It counts on none that calls itself impaired, or that half of the others do.

**Cost.** A stop is refused for up to 5 s after such a voter was last slow.

**Tests.** The row for a narrow link in `TestNoVoterCanStopIfTheLogWouldNeedAnImpairedOne` failed before the fix. `TestEveryStopThatIsAllowedLeavesTheClusterWorking` makes every stop that is allowed in random states.

# `--can-stop` counted on a voter with a full disk

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** With one voter of three short of space, status was clean, and allowed the stop of another. Every write was then refused.

**Cause.** A voter's status said nothing of its room.

**Fix.** It carries the verdict of the [one rule for who counts](../who-counts.md). Status names such a voter, and counts on it for no stop. A new voter with such a disk gets no vote.

**Cost.** Status exits with 1 while a voter is short of space.

**Tests.** The row for a full disk in `TestNoVoterCanStopIfTheLogWouldNeedAnImpairedOne` failed before the fix. `TestEveryStopThatIsAllowedLeavesTheClusterWorking` makes every stop that is allowed in random states.

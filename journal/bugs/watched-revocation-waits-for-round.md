# Costly watched checks delayed the news of other checks

State: fixed.

**Found by** an independent tester (a model), working on watched checks.

**How it showed.** Beside a few hundred checks that each read 20,000 books, an unrelated revocation was reported over 2 s late.

**Cause.** A round made all of a stream's checks at one snapshot, and the next began only when it had ended. A check that waited for a peer had the same effect.

**Fix.** Checks that are costly or wait are made apart. While a round waits for them, later rounds make the others every half second, and one that finds a change takes its place. [The design](../watched-checks.md#slow-checks-and-requests-that-wait) says why checkpoints stay exact.

**Cost.** Each such change has the slow checks made afresh. Costly ones that then hold back a checkpoint for 4 s get `RESOURCE_EXHAUSTED`, where they used to be answered late.

**Tests.** `TestACheckThatWaitsForAPeerDelaysNoOthersNews` and `TestACostlyCheckIsNotHurriedButIsWatched` fail without the fix. `TestCostlyChecksDelayNoOthersNews` and `TestAVeryCostlyCheckDelaysNoNewsOfALessCostlyOne` give checks a simulated cost. In the tester's script the denial now comes after 0.3 s.

# Many slightly costly watched checks delay a revocation by 3 s

State: open. A fix was built, and taken out.

**Found by** an independent tester (a model), as a third trigger of [watched-revocation-waits-for-round](watched-revocation-waits-for-round.md).

**How it shows.** About 45,000 checks of 0.2 ms each delay the news of a plain one by 3.3 s, and keep three of the node's four threads busy. The same work in a tenth as many checks delays nothing. Each checkpoint is right for its snapshot.

**Cause.** Each counts as quick, and nothing bounds their sum.

**What we tried.** Once a stream's quick checks had taken a second, a check was quick only if it ended within 256 steps. The script's denial then came after 0.2 to 0.4 s.

| Try | What went wrong |
|---|---|
| Demote the checks | The stream ended. They could not all be made in time, and were not blamed, since only long passes are metered |
| Meter quick passes too, begin by the clock, and end after a short round | Another tester paused a node for 1.1 s, and a sound stream then got errors for good (`pause-strains-watch-for-good`) |
| Begin by metered work, and end after twenty times the late round | Both scripts passed. But that tester had also shown, on the second try, the cost of demotion itself: 25,000 checks with caveats that had been right and 1.5 s late got errors, and 70,000 ended their stream |

A stream of like checks has no plain one to protect, and loses all its answers for being somewhat late. That is likelier than the bug, and worse, so we took the fix out. [The last try](../unshipped/strained-streams.patch) is kept.

**Test.** `TestManySlightlyCostlyChecksDelayNoOthersNewsForLong` is an expected failure.

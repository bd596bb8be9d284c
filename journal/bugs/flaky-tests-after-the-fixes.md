# Five tests failed now and then after the fourth version's fixes

State: fixed.

**Found by** `.ci/run`, and by running every package's tests 30 times on busy cores.

| Test | Rate | Cause | Fix |
|---|---|---|---|
| `TestWritesFromEveryRegionCommitPromptlyAndOnce` | 3 in 10 | The product. The farthest founders listened for a second, as in a cold start, so a worse voter led at first | Only a voter whose own disk names members listens |
| `TestChecksAreRightWhileTheSkeletonIsInTransit` and `TestABusyNodeHoldsChecksBeforeAnImportOnlyAsThePromisesAllow` | 1 in 10 | The tests. Their node could lose its schema in the crash, and then rightly built its skeleton from the log, with no transfer to test | They sync it first |
| The first of those, again | 2 in 300 | By the code, a write [asked the slowed node for an object's size](object-past-its-limit.md), and so outlasted the transfer | That test's objects have no limit |
| `TestTheSkeletonFollowsChangesOfSchema` | 7 in 100 | The test. It still required several rounds while links were lacking, though [the old skeleton now serves meanwhile](skeleton-dropped.md) | It judges only the answers for that moment |
| `TestACommandLeavesANodeThatFreezes` | 1 in 330 | The test. It connected to the spare node at once, which a command does not. That node closes a silent connection after 30 s, just as the frozen one is given up | It connects when it is first called |

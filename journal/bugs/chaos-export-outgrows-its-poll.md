# `TestChaosOnSegments` failed once under the race detector

State: the test is changed. A timing supports the cause, but the failed run's logs were not kept.

**Found by** `.ci/run`, on 01ab743.

**How it showed.** "The cluster did not export through us-west-1 in 2m0s", with a deadline exceeded. No other promise was broken, and every node's rows were compared at the end.

**Cause.** `kill-layering` imports until it catches its victim at work. That took about 100 s, and the run came to 41 imports and 430,000 rows. The harness then exports the imported rows, and gave each try the 10 s of a poll.
With the race detector on a busy machine so many rows probably take longer, and each try began again.

A cluster of that shape, built with the race detector, was later given 41 imports and 414,100 rows on five cores with no other load. Seven exports took 4.8 to 6.7 s each, three of them after a node had been emptied.
None paused for over 0.45 s between messages. So half the speed is enough to miss 10 s, and no stall showed.

**Fix.** The 10 s now bound each 100,000 rows of the export, and the whole wait keeps its two minutes. Up to that size it is the old test, and beyond it a node that stalls or crawls still fails.

**Review.** An independent reader (a model) found a first form, with only the two minutes, too loose. Another found a second, with 10 s for each message, less strict than the old test. A third accepted this one. The first also noted that four exports of nearly as many rows had taken under 10 s, so a stall on that node fits too, and that the episode's 54 s to converge are unexplained.

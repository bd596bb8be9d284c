# No election ended if a vote took over 1.1 s to sync

State: fixed. X63.

Found by an independent tester (a model), working on faults of the voters' disks.

**How it showed.** With one of three voters killed and another's syncs at 1.2 s, the term climbed and nobody led.

**Cause.** A candidate stood again after a fixed 1.1 s, and a vote counts only in its own term.

**Fix.** An election is also given twice the time that the quickest majority's disks report, up to 10 s. From the third in a row its time doubles besides, for causes that nobody reports.

**Cost.** After two split votes, the third election is given 0.5 s more. Syncs of over about 14 s still elect nobody. With syncs of over about 2 s in every majority, the log's time is too old for checks to be answered throughout.

**Tests.** `TestAnElectionWaitsForASlowVote` failed before the fix, and `TestCostSeeds` fails with it taken out. The script passes. `TestAnElectionOutlastsAVoteOfAnyLength` is expected to fail.
Lifting the limit was rejected: a hung disk reports ever longer syncs, so the voters would still be waiting out one election long after a sound voter had returned.

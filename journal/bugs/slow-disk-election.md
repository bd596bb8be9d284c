# No election ended if a vote took over 1.1 s to sync

State: fixed for syncs of up to a minute. X63. Checks are still refused while syncs take over about 2 s.

Found by an independent tester (a model), working on faults of the voters' disks.

**How it showed.** With one of three voters killed and another's syncs at 1.2 s, the term climbed and nobody led.

**Cause.** A candidate stood again after a fixed 1.1 s, and a vote counts only in its own term.

**Fix.** An election is also given twice the time that the quickest majority's disks report, up to 10 s. From the third in a row its time doubles besides, for causes that nobody reports.

**A second fix.** Syncs of over about 14 s still elected nobody. Lifting the limit had been rejected unbuilt: a hung disk reports ever longer syncs, so the voters would be waiting out one election long after a sound voter had returned.
It was then tried, with syncs of 20 s for ten minutes. Eight writes of ten were saved in two terms, against none in 42. On real processes with such syncs, an independent tester (a model) saw a leader after a minute, but had no write acknowledged in 200 s.
So from the third election in a row the limit doubles, up to 160 s. The part beyond 10 s is judged anew on every tick, and ends once a quicker majority is heard (`awaitsSlowVote`).

**Cost.** After two split votes, the third election is given 0.5 s more.

**What stays.** With syncs of over about 2 s in every majority, the log's time is too old for checks to be answered throughout. To answer them would break the bound of 5 s on expiry.
The limit of 160 s stays because a disk that has recovered reports its last long sync until it makes another.

**Tests.** `TestAnElectionWaitsForASlowVote` failed before the first fix, and `TestCostSeeds` fails with it taken out. The script passes.
`TestVotesThatTakeVeryLongToSyncStillElectALeader` fails without the second, and `TestAnElectionOutlastsAVoteOfAnyLength` was expected to fail until then. `TestNoElectionWaitsForASlowDiskOnceASoundVoterIsBack` bounds its cost.
`TestNoCheckIsRefusedWhileEveryVoterSyncsSlowly` is expected to fail.

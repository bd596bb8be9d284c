# Copies that were put back beside a frozen leader began no epoch

State: fixed.

**Found by** an independent tester (a model), working on the fix of [copies-beside-running-voter-split-nodes](copies-beside-running-voter-split-nodes.md).

**How it showed.** A leader was frozen. The other two acknowledged a revocation, and were put back from copies. When the leader woke, the revocation's token allowed, and nodes disagreed for good.

**Cause.** Only a leader's first batch begins an epoch. This one went on in its old term, before it had noticed that it had no majority.

**Fix.** A voter that starts without enough sound witnesses, beside one that says that it leads, joins in the next term. That unseats the leader, and the next one begins an epoch.

**Considered.** Having a leader begin an epoch whenever most voters are cold would repeat it, since their reports are late, and would not withhold its uncommitted records.

**Cost.** If most voters restart within about two seconds beside a leader, there is an election, as there is if they take longer.

**Test.** `TestALeaderThatOutlastsARestartOfMostVotersBeginsAnEpoch` fails without the fix. The tester's script passes.

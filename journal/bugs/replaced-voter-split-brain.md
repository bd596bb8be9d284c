# A voter that had been replaced still counted

State: fixed. X48.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** A voter that was only cut off was replaced under its name, as the manual says. When the cut moved, the old process and its replacement each made a majority.
Two leaders acknowledged writes with one token, and status said that nothing was wrong. In a second script, the old machine booted for 5 s, and the leader went on dialling it in place of its replacement.

**Cause.** A greeting was accepted from any process with the name. Runs had random ids with no order, so a voter could tell that a run was new to it, but not which of two was the later.

**Fix.** Each run makes a claim to its name, and claims are ordered (`voter/life/identity.go`). A voter syncs a claim before it vouches for that run, tells the others of it ahead of any vote or acknowledgement, and refuses earlier runs.
A run that is outranked claims again if nobody has vouched for it yet, and otherwise stops. A process at another address is refused while the holder answers, so an old machine that boots cannot unseat its replacement.
The cluster's name is now checked for as long as a stream is open, and not only in its greeting. Status reports two leaders, and voters of two clusters.

A leader that hears of a new claim also drops the answers to the probes that are out, since the old run may have confirmed them. That was missed at first, and `TestReplacedVoterConfirmsNoRead` failed until it was added.

Putting the claim in the log was considered. A cold start has no log to commit it to, and needs the rule as much.

**Cost.** One sync on each other voter at a start, and the probes that are out at that moment wait for the next. A voter that moves to another address waits up to 2 s. Greetings and envelopes have new fields, which earlier releases ignore:
such a voter fences nobody, so the rule holds once every voter is upgraded. From format 3 on, nothing that it sends counts, and it is shown the version of a snapshot, at which it stops.

**Later.** With an even number of votes, one lost disk [let the old run count again](replaced-voter-counts-again.md).

**Tests.** `TestReplacedVoterNeverCountsAgain` and `TestOldMachineThatBootsLeavesItsReplacementAlone` failed before the fix. `TestTwoLeadersShow` covers status.
`TestTwinsNeverSplitTheLog` starts twins, old disks and cuts at random: 100 seeds passed, and 6 of 30 split the log with the fix taken out.
With this fix taken out, the simulation's `TestVoterSeeds` finds the loss in its first four seeds. Both scripts now pass, `twin-voter` through all of its 25 boots.

# An old disk from a log of one voter led alone

State: X49 is fixed. It is open for a whole earlier membership that is put back from snapshots of its filesystems, and cut off from the other voters, and for a lone voter from its running nodes too. [A few copies of files](../copied-folders.md#result-and-cost) pass as well.

Found by an independent tester (a model), working on the voters and their recovery.

**How it showed.** A log grew from one voter to three. The first voter's disk was put back from before that, and it led alone beside the real leader. All 228 writes through it were lost.

**Cause.** A voter whose disk names only itself needed no witness, so it led before it had heard anybody, and a newer list of members did not stop it.

**Fix.** A lone voter [listens](far-voters-unheard.md) for a while, and waits for every voter that is in its config or has called it (`voter/life/survey.go`). Once it knows of newer members, it does not lead until it has caught up with them. If it has led already, it stops.

The same mistake was elsewhere: a voter with committed records that the log lacks, as after `--accept-loss`, went on. With a later term it was even elected, and undid the newer writes.
Voters now compare epochs in their reports, and ignore one that has another history. That one stops if a majority differs from it, or if the leader's terms contradict what it has applied.

**A second fix.** A voter that was down while the log grew had a sound disk that knew nothing of the growth. With two old disks and old config files, the first three voters then led by themselves.
The log now refuses to grow while a voter is down, and gives the new one its vote only once every voter has synced the commit of the entry that names it (`voter/grow.go`). Holding the entry is not enough, since a restart applies only what it knows to be committed.
A voter's report already listed the changes that it had not applied, and now keeps each there until that sync, so no message has changed. A voter of 0388a78 drops it up to one write sooner.
A swap does not wait, or no dead voter could be replaced. A voter that was removed and is added again counts as new, since the one that is down may have stored the removal.

**A third fix: nodes as witnesses.** A lone voter's old disk, with its old config file, still led if no other voter could reach it. A running node refused its history, but said nothing, so a node that was started empty beside it had writes acknowledged.
A node now tells a nearer voter that confirms nothing which members it knows. A lone voter commits every change itself, so a node that knows of a later one shows that its disk is old (`voter/life/witness.go`). It then waits, or stops if it has led already.
The rule is not sound for more voters: after a power cut, all of them can lack the commit of a change that a node knows of. The cost is that a cluster which is put back on purpose to when it had one voter waits until its running nodes are stopped, or for an override.
`TestNodesKeepALoneVotersOldDiskFromLeadingAGrownLog` fails without it, in both cases.

**A fourth fix: copies know that they are copies.** A voter whose folder was copied file by file waits until it hears from enough whose folders were not, or from the operator. [The decision](../copied-folders.md) has the options and the cost.
`TestCopiedFilesOfAnEarlierMembershipAcknowledgeNothing` fails without it, for one voter and for two.

**What is assumed.** If every voter of an earlier membership is put back from a snapshot with its config file, and cut off from the others, nothing tells that from a restart. They lead until they reach the real log. A lone one then stops.

**Cost.** A cluster's lone voter takes a second longer to restart, though `pemba serve` does not. One whose config lists a voter that is down waits for it, a corrected file, or an override.

**Tests.** `TestDiskOfALoneVoterDoesNotLeadAGrownLog` and `TestVoterThatHoldsALostWriteStops` failed before the fix. `TestLoneVoterServesAtOnceAndSurvivesPowerLoss` now starts its voter as `pemba serve` does.
`TestOldDisksWithOldConfigsFindNoVoterThatMissedTheGrowth` and `TestANewcomerVotesOnlyOnceEveryVoterHasStoredItsName` failed before the second fix. Three older tests grow a log while a voter is down, and now do so past the rule, as earlier releases could.
`TestAWholeMembershipThatIsPutBackAndCutOffLeadsUntilItReachesTheLog` holds the assumed case to what the promises say of it, and `TestAWholeMembershipThatIsPutBackAcknowledgesNothing` is expected to fail.
With this fix taken out, the simulation's `TestVoterSeeds` finds the loss in its first four seeds. The script now passes.

## One current config file is enough

The manual listed the ways in which old snapshots could still lead: cut off, far away, after a power cut, all replaced, or interrupted. Each is a race that listening can lose. The one thing that no race changes is a config file, so the question was whether a current file always stops them.

The exhaustive search now has worlds in which a whole earlier membership is put back, and its one remaining member has the present file. It found a case: four voters shrink to two, and three of the four are put back. Three of four are enough for a cold start, and the file named nobody outside the disk's membership, so nobody was awaited.
A voter whose file lists only some of its disk's members now waits, in a cold start, for all that the file lists (`listsFewerThan` in `voter/life/survey.go`). The other voters wait with it.

It costs a wait if a file is older than a growth of the log, and one of its voters is down at a cold start. To wait whenever the file differs at all was rejected: an operator puts the new voter in the file before a swap, which is just when others may be down.

`TestOldDisksOfAShrunkLogWaitForEveryVoterInACurrentConfig` failed before the fix, as did the shrunk case of `TestOneCurrentConfigKeepsAnEarlierMembershipFromLeading`. Each case of that search also finds the loss when all the files are old.

What remains is exact: enough voters of an earlier membership for a cold start are put back, none of them has a current file, and no voter that knows better is heard in time.

## Why no fix is possible

The disks of a whole membership start with their config files, and nothing that knows of a later membership reaches them.

1. They were stopped by a power cut when those disks were current. The promises say that they resume.
2. The log went on and changed its voters, and these are copies from before. They must not resume.

No message arrives in either. A copy of the files is now noticed, but a snapshot of the device has every byte of the first history. Earlier releases left no mark in their folders, and some filesystems cannot bear one.
A limit on the time since the last record would refuse the first history after a long outage, and would rest safety on clocks. Waiting for the operator at every cold start moves the question to somebody who has just started the wrong disks.

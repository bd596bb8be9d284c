# An old disk from a log of one voter led alone

State: fixed, unless the config file is as old as the disk and the voter is also cut off. X49.

Found by an independent tester (a model), working on the voters and their recovery.

**How it showed.** A log grew from one voter to three. The first voter's disk was put back from before that, and it led alone beside the real leader. All 228 writes through it were lost.

**Cause.** A voter whose disk names only itself needed no witness, so it led before it had heard anybody, and a newer list of members did not stop it.

**Fix.** A lone voter listens for a second, and waits for every voter that is in its config or has called it (`voter/diverge.go`). Once it knows of newer members, it does not lead until it has caught up with them. If it has led already, it stops.

The same mistake was elsewhere: a voter with committed records that the log lacks, as after `--accept-loss`, went on. With a later term it was even elected, and undid the newer writes.
Voters now compare epochs in their reports, and ignore one that has another history. That one stops if a majority differs from it, or if the leader's terms contradict what it has applied.

**What is left.** With its old config too, and cut off from the others for its first second, the voter has nothing to tell it from a lone voter that restarts. It leads until it reaches one of them, and then stops.
Status reports the two leaders if its node reaches both.

**Cost.** A cluster's lone voter takes a second longer to restart, though `pemba serve` does not. One whose config lists a voter that is down waits for it, a corrected file, or an override.

**Tests.** `TestDiskOfALoneVoterDoesNotLeadAGrownLog` and `TestVoterThatHoldsALostWriteStops` failed before the fix. `TestLoneVoterServesAtOnceAndSurvivesPowerLoss` now starts its voter as `pemba serve` does.
`TestLoneVoterThatIsPutBackWholeAndCutOffDoesNotLead` shows what is left, and is marked as expected to fail.
With this fix taken out, the simulation's `TestVoterSeeds` finds the loss in its first four seeds. The script now passes.

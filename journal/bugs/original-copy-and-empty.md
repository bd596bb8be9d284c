# A copied folder that waited still vouched for two others

State: fixed.

**Found by** an independent tester (a model), trying to break [the fix before it](one-original-among-copies.md).

**How it showed.** Of an earlier three voters, one had missed its removal, one was put back from a copy, and one started empty. The copy waited, but the other two led. They acknowledged a write that the log lacks, and allowed a revoked user.

**Cause.** The rule held back only a copy, which still counted as the others' witness.

**Fix.** Every voter that starts and hears a copy needs half of the voters to have their own disks.
Voters and status also advised `pemba voter rollback` where too few disks had data for it to help. They now do so only if nothing else is missing.

**Cost.** One copy and one empty disk of three need the command, though the third is sound.

**Test.** The second case of `TestAVoterThatMissedItsRemovalVouchesForNoMajorityOfCopies` failed before the fix.

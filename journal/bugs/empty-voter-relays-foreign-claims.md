# An empty voter passed another cluster's claims on, which stopped every sound voter

State: fixed. Caused in the work on the fourth version by claims, and never released.

**Found by** an independent tester (a model), working on the voters.

**How it showed.** One voter ran on the disk of another cluster with the same voters' names, and was refused. Then a voter started with an empty disk. The sound voters stopped as replaced, and afterwards counted their disks as empty, so that only `--accept-loss` resumed the log.

**Cause.** A voter with no cluster's name must listen to every caller. It mixed all that it heard, and passed that on under no name, which every cluster believed.

**Fix.** Until it has a name, a voter keeps each cluster's claims apart, holds them only against that cluster's voters, and passes them on under that cluster's name. Then it drops the others'.
It also forgets how far a peer's log reached when that peer turns up in another cluster, since that too condemned a sound disk. [Members and witnesses](empty-voter-relays-foreign-roster.md) had the same fault.

**Tried and dropped.** Passing nothing on was ruled out on paper: a voter with no name can already vote, and must tell a candidate of a replacement.

**Cost.** None was found.

**Tests.** `TestAnEmptyVoterPassesOnNoClaimOfAnotherCluster` and `TestAnEmptyVoterCondemnsNoDiskByAnotherClustersWord` fail without the fix. The tester's script passes in its three modes.

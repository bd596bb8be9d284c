# With two votes, the real voter waited once a replacement had merely greeted

State: fixed for two votes. It came with [seats](two-voters-at-one-address.md), and was in no release.

**Found by** an independent tester (a model), trying to break that fix.

**How it showed.** A replacement was started, rightly waited, and was given up. The real voter then returned with its own folder, and everything waited for an override.

**Cause.** A stranger's greeting overwrote the noted seat, so no later run could follow it.

**Fix.** The seat stays, and the greeting only marks it. With two votes the mark is ignored, since the stranger can have committed nothing without this witness hearing where it sits.
The deep search broke the first version. Two strangers went on together, and one was cut off before it had said where it sat, so its predecessor was taken back. Noting the stranger's seat at once was broken too: that stranger could still join a clone of this voter instead, lose its disk, and be taken back.
So a voter that joins a stranger trusts no seat under that name until it is told: `TestAVoterThatHasJoinedAStrangerTrustsNoSeatOfItsUntilItIsTold`.

**What stays.** With four votes it may have gone on with the others just before this witness was cut off. The real voter then needs all four, or an override, and its message now names that cause too. `TestAReplacementThatWasGivenUpMakesNoStrangerOfOneOfFour` is expected to fail.

**Test.** `TestAReplacementThatWasGivenUpMakesNoStrangerOfOneOfTwo`.

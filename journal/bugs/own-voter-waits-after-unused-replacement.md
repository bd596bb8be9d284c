# With two votes, the real voter waited once a replacement had merely greeted

State: fixed for two votes. It came with [seats](two-voters-at-one-address.md), and was in no release.

**Found by** an independent tester (a model), trying to break that fix.

**How it showed.** A replacement was started, rightly waited, and was given up. The real voter then returned with its own folder, and everything waited for an override.

**Cause.** A stranger's greeting overwrote the noted seat, so no later run could follow it.

**Fix.** The seat stays, and the greeting only marks it. With two votes the mark is ignored, since the stranger can have committed nothing without this witness hearing where it sits.
The deep search broke the first version. Two strangers went on together, and one was cut off before it had said where it sat, so its predecessor was taken back. Noting the stranger's seat at once was broken too: that stranger could still join a clone of this voter instead, lose its disk, and be taken back.
So a voter now joins a stranger only once both have [pledged](two-rebooted-voters-wait.md). `TestAVoterThatHasJoinedAStrangerTrustsNoSeatOfItsUntilItIsTold` has both cases.

**What stays.** With four votes it may have gone on with the others just before this witness was cut off. The real voter then needs all four, or an override, and its message now names that cause too. `TestAReplacementThatWasGivenUpMakesNoStrangerOfOneOfFour` is expected to fail.
Ignoring the mark with four votes too was tried, and passes that test. But two witnesses that never heard where the replacement sits then take the first process back, and the search loses a write with one more lost disk.

**Test.** `TestAReplacementThatWasGivenUpMakesNoStrangerOfOneOfTwo`.

# A demoted voter did not get its vote back beside a very slow disk

State: fixed. It came with [the handover beside a hung voter](can-stop-hands-lead-to-cut-voter.md), and was in no release.

**Found by** an independent tester (a model), trying to break that fix.

**How it showed.** Of three voters, one was demoted, and another's syncs took 12 s. The first returned, and the log did not recover.

**Cause.** A leader without a working majority was kept from demoting, by the flag that also lets it give a vote back.

**Fix.** That guard is taken out. The handover does not need it.

**Test.** `TestADemotedVoterGetsItsVoteBackBesideAVerySlowDisk`.

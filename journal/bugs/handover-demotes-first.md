# A new leader demotes a voter that only it cannot hear

State: open, with no attempt yet.

**Found by** an independent tester (a model), trying to break [another fix](can-stop-hands-lead-to-cut-voter.md).

**How it showed.** Of five voters, E's disk had hung and the link from A to C had been cut for 40 s. The leader B was stopped, as `--can-stop` allowed. Writes and checks then failed everywhere, in 5 runs of 5.

**Cause.** B hands over to A, which at once demotes C, since it has not heard C for 30 s. Once B has gone, the three sound voters have only two votes of four.

**Fixes to try.** Demote nobody in a term's first 30 s, or nobody whom another voter hears.

**Test.** `TestANewLeaderDemotesNoVoterThatOnlyItCannotHear` is expected to fail.

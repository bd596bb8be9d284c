# A new leader demoted a voter that only it could not hear

State: fixed.

**Found by** an independent tester (a model), trying to break [another fix](can-stop-hands-lead-to-cut-voter.md).

**How it showed.** Of five voters, E's disk had hung and the link from A to C had been cut for 40 s. The leader B was stopped, as `--can-stop` allowed. Writes and checks then failed everywhere, in 5 runs of 5.

**Cause.** B hands over to A, which at once demotes C, since it has not heard C for 30 s. Once B has gone, the three sound voters have only two votes of four.

**Fix.** Each voter reports which others it finds up, and a leader counts none of those as silent. This only withholds demotions, so no rule of safety has changed.

It also covers the kind. `--can-stop` relies on some voter X being in touch with a majority. If the leader hears X, none of that majority is silent.
If not, the two majorities share a voter that hears X, so more than a bare majority is heard of, and nobody is demoted.

**Rejected, and not built.** Demoting nobody in a term's first 30 s leaves the same demotion to a leader that stays for longer. A stricter `--can-stop` would not help if B crashed.

**Cost.** About 40 bytes in a report. A voter of de224f49 does not say whom it hears, and demotes as before.

**During an upgrade.** Another tester found that such a voter could still take the lead after an allowed stop, and halt the log, since it neither gives way nor asks the others.
`--can-stop` now refuses if a voter of that release would reach a majority, but none that works. `TestNoVoterCanStopIfAnOldOneMightThenLeadInVain` fails without that.

**Test.** `TestANewLeaderDemotesNoVoterThatOnlyItCannotHear` failed before the fix.

**Later.** de224f49 can no longer be a member, so the rule for upgrades and its test [were removed](../old-programs.md).

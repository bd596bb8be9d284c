# A one-way cut of the leader's region paused writes for over 4 s

State: partly fixed. X31.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** A leader that was heard but heard nothing paused writes for up to 4.4 s, and healthy regions refused checks. No test enforced the table of what failures cost.

**Cause.** Its heartbeats kept the others from electing until Raft noticed that it had no quorum, which takes 1.5 to 3 s.

**Fix.** A leader that has heard no majority for 0.6 s sends no heartbeats and no batches, until it hears one again. Shortening Raft's own timeout was not tried, since that deposes a leader that is only late.
`TestCostSeeds` requires that spared regions refuse no plain check, and take a write within 3 or 4 s, when the leader's region hears nothing, two regions are cut off, a disk hangs or writes flood.

**What is left.** Except under its slow faults, `pemba chaos` still only reports refusals in spared regions, since on a real clock they depend on the machine. The few that earlier runs saw under other faults were not traced. `TestSeeds`, `TestOutageSeeds` and `TestClockSeeds` now fail on any refusal by a node whose region, and most voters, have had no fault for 10 s. That [found a bug](jumping-clock-stops-the-log.md). The simulations of storage, moves, copies, terms, voters and the skeleton still excuse any UNAVAILABLE.

**Cost.** None that we saw.

**Tests.** `TestALeaderThatIsHeardButHearsNothingIsSoonReplaced`, which allows a write 2.2 s, and `TestCostSeeds` fail with the fix taken out. There was no script.

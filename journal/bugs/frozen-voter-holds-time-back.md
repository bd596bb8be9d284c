# A voter that was frozen with its clocks held the log's time back

State: fixed. The refusal that this costs is open, and has no fix.

**Found by** the design of [the log's time](../log-time.md), which listed it as left. A test then showed it.

**How it showed.** One voter of three is down and demoted. The second's virtual machine is frozen for a minute, with both of its clocks, and the third restarts meanwhile. The log resumed a minute behind, and nothing was refused, so grants lasted a minute too long until the clock was corrected.

**Cause.** A voter that restarts beside one whose clock differs takes that one's time, since it has kept none of its own.

**Fix.** While the clocks disagree, a voter that has restarted can contradict the time that the others have kept, which puts it in dispute. It cannot if those are a majority, which seed 8026 of `TestClockSeeds` showed to be a needless refusal.

- Every voter now keeps the file that [ties the time to its machine's boot](lone-voter-clock-ahead.md). If only its process has restarted, it goes by that. The file never vouches for a time, since a machine may be frozen while the voter is down.
- After a reboot it has only its wall clock, and contradicts a time that is over 1.5 s behind that. The others may have been frozen, or its clock may be fast, and every voter reads the same in both cases. A freeze cannot put a time ahead, so a slow clock contradicts nothing.

**Cost.** If a machine of a bare majority boots with a fast clock, whatever depends on expiry is refused until that is corrected or another voter returns. It used to go on.

**Tests.** `TestAVoterThatRestartsContradictsOneWhoseClocksStoodStill` failed before the fix, in all four cases. `TestAVoterThatRestartsOnOneBootStillTakesTheTimePastAWrongClock` and `TestPowerCutsBesideAFastClockLeaveTheTimeTrueOrDisputed` bound its cost.

## Why the refusal has no fix

Of three voters, C is down. B boots, and its clock is an hour ahead of both A's clock and the time that A has kept.

1. B's clock is fast. A ban with half an hour left must hold.
2. A's machine was frozen for an hour while B was down, and B's clock is right. A grant with half an hour left, by A's time, must be denied.

Only one clock of three is wrong in each, so the promises cover both, and A and B read the same. A's hardware clock does not settle it, since a hypervisor may freeze that too, or give none. Only a refusal suits both.
`TestABareMajorityVouchesForItsTimeThoughAMachineBootsWithAFastClock` is expected to fail.

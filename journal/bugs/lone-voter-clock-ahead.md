# A lone voter's clock was set ahead and corrected, and a banned user was allowed

State: partly fixed, and no fix is possible for the rest. It had no number.

Found by an independent tester (a model), working on the log's time.

**How it showed.** With one voter, its clock was set hours or a year ahead and then put right. Grants and bans that had not expired counted as expired from then on. The log's time stood still, and status reported nothing.

**Cause.** The log's time followed any step ahead, never goes back, and was never compared with the clocks again. Two voters with one wrong clock were already safe, and a test now says so.

**Fix.** There are two rules, in `voter/clock.go`.

1. A running lone voter does not follow a step ahead of over 48 hours. The log's time runs on by the monotonic clock, so nothing expires or leaves the history, and a correction leaves no trace.
   A suspension is no step: Linux counts it in `CLOCK_BOOTTIME`. If the step was right, a restart follows it.
2. The leader tells each probe how far the log's time is from the median clock. While that is over 5 s, either way, nobody can tell which is right. If the schema lets anything expire, nodes then refuse checks, lookups, reads, exports, preconditions, undo and a backup of the present, and status says why and what to do.
   This holds for any number of voters, and so also ends the quiet use of expired grants after most clocks were set back. Other writes go on, and so do reads at an exact snapshot, which are judged by that snapshot's time.

A voter also logs a warning whenever the log's time follows a step. The offset travels in fields that 0d57b4c echoes or ignores, so it needs no format.

**Considered.** Letting the log's time go back would bring back rows that nodes have already dropped from some of their structures, and imports that were refused as expired. It also breaks promise C10.
A much shorter bound than 48 hours would stop every machine that boots with its clock in the wrong time zone and is then corrected.
Refusing only the checks that meet a row with a doubtful expiry is unsound, since such rows may be gone.

**What is left.** While a lone voter's clock is ahead, by under 48 hours or since it started, relationships expire early. So they do until the first probe after the correction, a quarter of a second later.
A step that corrects a slow clock, or ends a freeze of a virtual machine, gives the voter exactly the same readings as a wrong one, and a start with a wrong clock the same as a long outage. Those must be followed, or expired grants would allow. Only another clock tells them apart, and that is what three voters are for.
Once the log has followed, the service refuses until the true time catches up. If that is too long, the only way back is a new cluster, from an earlier backup. One that is made with the clock set ahead again has the later writes, but lacks what had expired by that clock.

**Cost.** The refusals above, also when the clock was only set back by over 5 s. A lone voter that is frozen for over 48 hours, or suspended that long on another system than Linux, needs a restart. Until the next probe after it wakes, a `fully_consistent` check there is judged at the time of the freeze.

**Tests.** `TestNoBanIsIgnoredOnceAClockThatWasAheadIsCorrected`, `TestAClockThatIsAYearAheadForAWhileExpiresNothing` and `TestALoneVoterFollowsALongStepOnlyAfterASuspensionOrARestart` fail without the fix. `TestAWrongClockRefusesNothingIfNothingCanExpire` bounds the cost.
`TestNoBanIsIgnoredWhileALoneVotersClockIsAhead` shows what is left, and is expected to fail. The real programs were run with the voter's own setting for a wrong clock. No machine's clock was changed, and no machine was suspended.

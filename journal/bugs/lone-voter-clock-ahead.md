# A lone voter's clock was set ahead and corrected, and a banned user was allowed

State: fixed for steps, for many short steps, for a restart of the process, and for a boot on a machine that has had a time service. It is open for a clock that is wrong after the boot of any other machine, that a wrong time service sets, that drifts by under 0.1%, or that steps under 5 s ahead, and no fix is possible for those.

Found by an independent tester (a model), working on the log's time.

**How it showed.** With one voter, its clock was set hours or a year ahead and then put right. Grants and bans that had not expired counted as expired from then on. The log's time stood still, and status reported nothing.

**Cause.** The log's time followed any step ahead, never goes back, and was never compared with the clocks again. Two voters with one wrong clock were already safe, and a test now says so.

**Fix.** There are two rules, in `voter/lone.go` and `voter/clock.go`.

1. A running lone voter does not follow a step ahead of over 5 s. The log's time runs on by the monotonic clock, so nothing expires or leaves the history, and a correction leaves no trace.
   A suspension is no step: Linux counts it in `CLOCK_BOOTTIME`, and macOS in `CLOCK_MONOTONIC_RAW`. If the step was right, `pemba accept-clock` follows it. That goes through a node's port for clients, since `pemba serve` has no other.
2. The leader tells each probe how far the log's time is from the median clock. While that is over 5 s, either way, nobody can tell which is right. If the schema lets anything expire, nodes then refuse checks, lookups, reads, exports, preconditions, undo and a backup of the present, and status says why and what to do.
   This holds for any number of voters, and so also ends the quiet use of expired grants after most clocks were set back. Other writes go on, and so do reads at an exact snapshot, which are judged by that snapshot's time.

A voter also logs a warning whenever the log's time follows a step. The offset travels in fields that 0d57b4c echoes or ignores, so it needs no format.

**Considered.** Letting the log's time go back would bring back rows that nodes have already dropped from some of their structures, and imports that were refused as expired. It also breaks promise C10.
The bound was 48 hours at first, so that a machine which boots in the wrong time zone and is then corrected would not stop. But every shorter step then expired bans early, and a refusal that one command ends is the lesser harm.
Refusing only the checks that meet a row with a doubtful expiry is unsound, since such rows may be gone.

**Two gaps that the short bound would have opened.** A node heard of the offset only from its standing probes, so for a quarter of a second after a true step a `fully_consistent` check was judged at the old time. The answer to that check's own probe now carries the offset when it is too large.
And once a step is accepted, a call may still hold a snapshot from before it, so a node keeps those in doubt (`feed/proofs.go`).

A review found that the bound also caught a clock that was set back and then corrected, so checks stayed refused after the operator had done as status said.
While the log's time stands still, the voter now remembers how its clock ran before (`TestALoneVoterFollowsAClockThatReturnsFromAStepBack`).

**Short steps, and restarts.** Both used to pass, so a supervisor that restarted the unhealthy process made a wrong step final.
Steps now add up, less a microsecond in each millisecond, and a step back takes as much away. The voter also keeps a file `clock`, which ties the log's time to the machine's boot and the time since. Nobody can set that clock, so a start on the same boot knows how long it was down.
Once the log has followed, the service refuses until the true time catches up. If that is too long, the only way back is a new cluster, from an earlier backup. One that is made with the clock set ahead again has the later writes, but lacks what had expired by that clock.

**Cost.** The refusals above, also when the clock was only set back by over 5 s. A lone voter whose virtual machine is resumed, or whose slow clock is corrected by a step, needs the command. A restart of the process no longer does instead, and a machine that was paused while the process was down needs it too.

**Tests.** `TestNoBanIsIgnoredOnceAClockThatWasAheadIsCorrected`, `TestAClockThatIsAYearAheadForAWhileExpiresNothing` and `TestALoneVoterFollowsALongStepOnlyAfterASuspensionOrARestart` fail without the fix. `TestAWrongClockRefusesNothingIfNothingCanExpire` bounds the cost.
`TestNoBanIsIgnoredWhileALoneVotersClockIsAhead` and `TestALoneVoterFollowsAStepOfOverFiveSecondsOnlyOnceItIsAccepted` fail with the bound at 48 hours, and `TestNoCheckIsJudgedAtTheOldTimeAroundAStepThatIsAccepted` fails with the first gap open. The code for macOS was compiled, and not run. The real programs were run with the voter's own setting for a wrong clock. No machine's clock was changed, and no machine was suspended.
`TestALoneVoterThatRestartsFollowsNoStepOfItsClock` and `TestALoneVoterFollowsNoClockThatCreepsAhead` fail without the later fix, and `TestALoneVoterFollowsOrdinaryCorrections` bounds its cost.

**A boot on a machine with a time service.** The likeliest wrong clock is the hardware's, as when it holds local time, in the seconds before the time service sets it. A voter that started in those seconds followed it for good.
Asking the kernel had been rejected, since a machine without a time service is never synchronized. But the file `clock` can say whether this one was.

The first fix had such a voter put off its start until the clock was synchronized, or until the machine had been up for a minute. That minute was a guess: a time server that stayed out of reach for longer gave the old fault. It also kept the whole service down for the minute, even under a schema with no expiry.

Now the voter starts at once, and has no timeout. Until the kernel reports the clock as synchronized, the log's time runs on from where it stopped, which cannot be too late, and has the offset `Unset`. Nodes treat that like any other doubt: they refuse what depends on expiry, and records are marked.
No anchor is saved meanwhile, so a restart of the process changes nothing. `pemba accept-clock` ends the doubt for one boot, and so do other voters that vouch for the time. A clock does not count as synchronized while its service admits an error of over 5 s. The wait and its file, `voter/timeservice.go`, are gone.

It costs a command after each boot without the time server, under a schema with expiry. To have `accept-clock` forget the service would spare that, but then a second boot in the same outage would follow a wrong clock. The operator deletes the file `clock` if the service is gone for good.
Several voters do not use the rule: their clocks are independent, and a majority that agrees is assumed to be right.

`TestALoneVoterJudgesNoExpiryAfterABootUntilItsClockIsSet`, `TestALoneVoterTakesWritesAtOnceThoughItsClockIsNotSet` and `TestAnUnsetClockIsAcceptedUntilTheNextBoot` failed with the minute's wait, whose test they replace. Their kernel is a stand-in.

The real `pemba serve` was also booted twice in a QEMU guest, the second time with a hardware clock that was an hour ahead, and no time service for 75 s. A small program stood in for the service, by telling the guest's kernel that its clock was synchronized.
179c1c54 answered nothing at first, and then allowed a user who was banned for 30 minutes. Now the check was refused both times, and denied once the clock had been set.

## Why no fix is possible for the rest

In one history the machine is off for an hour, and boots with a right clock. In another it is off for a minute, and boots with a clock that is 59 minutes ahead. The disk and every reading of every clock are the same.
A grant that had half an hour left must be denied in the first, and a ban like it must hold in the second. The first must also resume with no operator. `TestALoneVoterFollowsNoWrongClockAfterItsMachineRestarts` is expected to fail.
Likewise a clock that gains slowly reads the same as a right one that corrects a slow oscillator.
So does one that takes a short step. A wrong step of under 5 s ahead has bans expire that much early. A wrong step back is [allowed for](lone-small-step-back.md), by less and less, so a clock that stays behind delays expiry by up to 3.5 s more in the end.
Every time service corrects a clock by drift or by steps, so to refuse them all is to refuse every machine that has one, and any other bound has two such histories below it. `TestALoneVoterFollowsNoShortStepThatIsWrong` is expected to fail.

| Design | How it fails |
|---|---|
| Refuse after every boot until the operator accepts the clock | No power cut would end by itself. A threshold only moves the two histories below it |
| Ask the kernel whether the clock is synchronized | Built, for machines that have had a time service. A machine without a time service never is, and one with a wrong server is |
| Compare with the nodes' or the clients' clocks | `pemba serve` has one machine, and standard clients send no time. Three voters are the form of this that works |

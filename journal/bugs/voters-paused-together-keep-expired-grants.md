# Voters that were paused together vouched for a time that had stood still

State: fixed where hardware clocks show the pause to running voters.

**Found by** a reading of [the fix for a lone voter](paused-lone-voter-keeps-expired-grants.md). A simulation then showed it. No virtual machine was paused.

**How it showed.** The hardware clocks of most voters gained a minute on their system clocks, as in a pause of their host. The system clocks still agreed, so the leader vouched for their time, and nodes would have allowed grants that had ended.

**Cause.** Each voter noted its pause, and dropped the note as soon as a majority of the clocks agreed, even if those had stood still too.

**Fix.** A voter tells the others that its clock may have stopped, and such a clock does not count. If no majority is left, the time is in doubt, as a lone voter's is. A clock counts again once it has been stepped ahead by the pause, once a majority of the others has vouched for the time, or after `pemba accept-clock`.

Three races needed care. Reports from before the pause look recent, so they are dropped. A voter reads the device before it answers a ping, or all might clear each other's doubt in the 50 ms before they notice. And a follower that has noticed gives its nodes no proof until it has heard the other clocks, since the leader may not have noticed yet.

| Option | Why not |
|---|---|
| Read the device in the leader's loop for each probe, as a lone voter does | A slow device would hold up heartbeats. The callers' goroutines read it instead |
| Doubt the time as soon as the clocks that have been heard are too few | Built first. One hardware clock that jumped then refused expiry until the farthest voter had answered. The voter now waits up to 1 s for that |

**Cost.** If most voters' hardware clocks jump ahead by mistake, as they do together on one machine, whatever depends on expiry is refused until the command is run. Each probe and each ping takes one more reading of the device, which concurrent ones share. That was not measured, since the test machine has no such device.

**What is left.** A pause of under 5 s, one with no hardware clock, and one while the voters are not running. A leader of version 7 ignores the flag.

**Tests.** `TestVotersThatWerePausedTogetherJudgeNoExpiry` and `TestVotersThatWerePausedTogetherGoOnOnceTheirClocksHaveCaughtUp` fail without the fix. `TestOneHardwareClockThatJumpsPutsNoTimeInDoubt` bounds its cost.

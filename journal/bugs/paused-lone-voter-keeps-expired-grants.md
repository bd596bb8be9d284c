# A lone voter allowed expired grants after its virtual machine was paused

State: fixed where a hardware clock shows the pause to a running voter. The rest is a case of [a wrong clock with no sign](lone-voter-clock-ahead.md).

**Found by** an independent tester (a model), with the real `pemba serve` in a QEMU guest under emulation.

**How it showed.** The guest was stopped for 40 s, and nothing stepped its clock afterwards, as chrony by default does not. A grant that had ended 25 s before was allowed, even with `fully_consistent`.

**Cause.** The node [noticed the pause](stopped-node-clock.md) and asked the voter, which gave the time of the clock that had stood still. The voter read the hardware clock only to begin a term.

**Fix.** If the hardware clock gains over 4 s at once, beyond any sleep that the system reports, a lone voter's time is in doubt until `pemba accept-clock` (`voter/paused.go`). The file `clock` keeps that across a restart. The voter reads the device for each round of probes, so the first check after the pause is refused too.

| Option | Why not |
|---|---|
| Add the pause to the kept time, so that the step which corrects the clock needs no command | [A host whose clock is set wrongly](resumed-vm-refuses-checks.md) makes both of a guest's clocks jump in just that way |
| End the doubt when the two clocks agree again | Linux copies a synchronized system clock into the hardware's, even a stale one |

**Cost.** A hardware clock that jumps ahead by mistake now has a lone voter refuse what depends on expiry, unless it jumps to agree with the system's. Each round of its probes takes one more reading, about 0.1 ms in a virtual machine.

**What is left.** A pause of under 5 s, one with no hardware clock, and one while the voter is not running. A pause of most of several voters at once has [since been fixed](voters-paused-together-keep-expired-grants.md).

**Tests.** `TestALoneVoterJudgesNoExpiryOnceItsHardwareClockShowsAPause` failed without the fix, and `TestALoneVoterTakesNoCorrectionOrSleepForAPause` bounds its cost. `TestALeaderGivesNoForgottenTokenOnceItsHardwareClockShowsAGap` required no doubt after a gap of a minute. It now requires the doubt, accepts the clock, and goes on as before. In the guest, every check after the pause was refused.

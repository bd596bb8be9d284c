# With a bare majority left, one voter's restart stops the log

State: fixed for a restart that keeps its [watermark](../watermark.md), and for any other once the outage has lasted for 30 s, by [demotion](../demotion.md). Before that, the wait remains after a reboot or in a new pod. X30.

Found by earlier tests and a reading of the journal and documents.

**How it shows.** With two of five voters down, or one of three, one of the rest restarts. Writes stop, and after 5 s checks do too, until a missing voter returns or the operator runs `pemba voter override`. Nothing is lost.

**Cause.** It is the price of surviving an old disk. Take three voters, with C out of reach, and two runs that A and B cannot tell apart:

1. C is dead. B crashes, and returns with its disk.
2. C is alive, but cut off from A. While A hears nothing from B, B and C elect a leader and acknowledge a revocation. C is then cut off from B too, and B returns with a copy of its disk from before that.

If A and B resumed in the first they would in the second, and lose an acknowledged write with only one old disk of three. Five voters are the same, with two in C's place.
Nodes cannot settle it, since a write is acknowledged before any node that A can reach need have it.

**Fix.** The leader takes the vote of C. The second run is then impossible, so A can vouch for B.

**Tried for the first 30 s.** The commit "voter: believe the disk of a voter that has restarted in place" trusts a disk on all the evidence that there is: the machine has not rebooted, the folder and its files are the same ones, and no witness saw the log reach further.
The log then resumes at once. But a filesystem's snapshot can be put back in just that way, and the search loses a write in five moves, which are those of the second run above. The commit "voter: doubt every restarted voter's disk again" took it out.

**Considered.** A voter that stops cleanly could tell the others where its log ends, and be believed if it returns with just that. It is a new protocol, which helps no crash, and was not tried.

**How to avoid it.** Restart a voter only when `pemba status --can-stop` allows it. Replace a lost voter soon, or remove it, and prefer five voters to three.

**Test.** `TestABareMajorityResumesAfterEachRestart` and `TestOutageSeeds` hold the fix to 5 s. `TestBareMajorityResumesAfterARestart` restarts a voter at once without a watermark, and is marked as expected to fail. `TestABareMajorityResumesWhicheverOfItsProcessesCrash` and `TestResumptionSeeds` do so with one. `TestWhetherAVoterCanStop` checks that status foretells it and names the override, and `TestForgetfulVoterCannotHelpLoseAWrite` that the wait keeps a write.

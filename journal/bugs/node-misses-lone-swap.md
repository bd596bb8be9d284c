# A node that was away during a lone voter's swap never found the new voter

State: fixed while the old voter runs. Open once it has been stopped or restarted.

**Found by** an independent tester (a model), working on the log.

**How it showed.** A node was paused for the 4 s of `pemba voter add --replace`. It refused every check from then on, although the old voter still ran. So would any node that is away while all the voters that it knows are replaced.

**Cause.** A node learns the voters from the answers to its probes, and a voter that has left answers none.

**Fix.** Such a voter names the members when it is pinged, and the node searches among those too. They must still confirm its history.

**What is left.** If the old voter has been stopped, only other nodes know of the new one, and no message between nodes carries the voters. A second tester showed that a restart of the old voter, before the swap or after it, has the same effect: it then refuses the ping, as from another epoch or because it has not recovered.
A restart of the node with the new config file ends it, and nothing is lost. No fix was tried.

**Cost.** None.

**Tests.** `TestANodeThatMissesTheSwapOfItsOnlyVoterFindsTheNewOne` fails without the fix. `TestANodeThatMissesASwapFindsTheNewVoterAfterTheOldHasStopped` is expected to fail.

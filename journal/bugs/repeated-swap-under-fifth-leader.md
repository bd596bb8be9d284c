# A finished swap cannot be repeated while a voter of the fifth release leads

State: fixed, since such a voter can no longer be a peer. It was a cost of the fix of [replace-typo-succeeds](replace-typo-succeeds.md).

**Found by** an independent tester (a model), working on upgrades.

**How it showed.** `pemba voter add X --replace Y` was run again after the swap had finished, and failed with "X is not known to have replaced one". Nothing is harmed, but a script that retries never ends.

**Cause.** The command asks the leader whether X replaced a voter, and one of de224f49 does not say.

**Why it stayed.** Without that answer, a repeat looks exactly like a misspelt name, which must not succeed. So no attempt was built.

**Fix.** [A rolling upgrade now starts only from 179c1c54](../old-programs.md), whose leaders say whom a voter replaced. A voter of de224f49 is refused in words.

**Test.** `TestUpgradeRefusesOlderProcesses` shows the refusal. The expected failure against a stand-in for the old leader is gone.

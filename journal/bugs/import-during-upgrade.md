# A rolling upgrade from the fourth release refused large imports

State: fixed.

**Found by** a reading of the changelog and of [the journal on imports](../sort-once.md), which had accepted it.

**How it showed.** While processes of 0388a78 and de224f49 ran together, large imports and restores were refused. One that an old node accepted stopped the upgraded nodes from serving until they had fetched it.

**Cause.** The two releases stage an import's rows in different forms, and the fifth speaks only its own.

**Fix.** No such pair can run any more: [a rolling upgrade starts only from the fifth release](../formats.md#the-floor-rises-to-the-fifth-release), which stages as this version does.

**Cost.** A cluster of the fourth release needs a full stop. During an upgrade from the fifth, imports go on, but [some restores are refused](restore-drops-names-silently.md).

**Tests.** `TestRollingUpgrade` and `TestUpgradeEndsWithoutADeadNode` no longer excuse a refused import, and `TestUpgradeRefusesOlderProcesses` runs the older releases' programs.

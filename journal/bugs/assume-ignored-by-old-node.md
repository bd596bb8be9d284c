# A node of the fourth release ignored assumed relationships

State: fixed.

**Found by** a reading of [the journal on assumed relationships](../assumed.md), which had accepted it.

**How it showed.** During a rolling upgrade, a standard client that called a node of 0388a78 directly had its `pemba-assume` ignored, so an assumed ban was left out.

**Cause.** That release does not know the header, and no newer code sees such a call.

**Fix.** No such node can serve beside this version: [a rolling upgrade starts only from the fifth release](../formats.md#the-floor-rises-to-the-fifth-release), which heeds the header. A cluster that runs only the fourth release is as it was.

**Cost.** A cluster of the fourth release needs a full stop.

**Test.** `TestUpgradeRefusesOlderProcesses` runs the older releases' programs beside this one.

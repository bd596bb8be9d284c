# A node that was catching up demanded an upgrade that had ended

State: fixed.

**Found by** the checker of an independent tester (a model).

**How it showed.** A node with an old or empty disk answered changes and assumed relationships with `FAILED_PRECONDITION`, "finish the upgrade". No client retries that, so the retry of a saved change was told that it had been refused.

**Cause.** The node went by the format of its own head, while it replayed the log from before the rise.

**Fix.** That refusal is given only by [the latest snapshot](../proved-snapshots.md). The mask of a limited key's parts also went by the head's format, and now always applies.

**Cost.** During an upgrade, each such refusal takes a trip to a majority.

**Test.** `TestANodeThatHasMissedTheRiseOfTheFormatDemandsNoUpgrade` failed before the fix.

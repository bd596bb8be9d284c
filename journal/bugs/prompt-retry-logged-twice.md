# A change that is retried at once can be logged twice

State: fixed.

Found by an independent tester (a model), working on the decision log.

**How it showed.** On `pemba serve`, up to 1% of saved changes that were retried at once had their required permissions logged a second time. Both lines are true at their snapshots. Version 7 logged no line for a change.

**Cause.** A write can return before a node has applied it. That node then judges the retry at an earlier snapshot, and takes it for a first try.

**Fix.** The log gives every try the `Result` of the proposal that it has committed, which a change did not use. A keyed change with required permissions now puts a random one there. If another comes back, an earlier try had saved the change.

To have the log's reply say that the key was used before would change the protocol. It would also say so of a second copy of the first try's own proposal, whose line would then be lost.

**Cost.** A voter keeps about four more bytes for each such key. One such retry in 2^31 is still logged.

**Test.** `TestARetryOnANodeThatTrailsItsFirstTryHasNoLine` fails without the fix.

# A change that is retried at once can be logged twice

State: open.

Found by an independent tester (a model), working on the decision log.

**How it showed.** On `pemba serve`, up to 1% of saved changes that were retried at once had their required permissions logged a second time. Both lines are true at their snapshots. Version 7 logged no line for a change.

**Cause.** A write can return before a node has applied it. That node then judges the retry at an earlier snapshot, and takes it for a first try.

**What is left to try.** Have the log's reply say that a key was used before. That changes the protocol between servers. No fix has been tried.

**Test.** `TestARetryOnANodeThatTrailsItsFirstTryHasNoLine` is expected to fail.

# A watcher followed a restore into an empty cluster

State: fixed.

Found by an independent tester (a model), working on the clients.

**How it showed.** A proxy opened a watcher on an empty cluster, and a backup was then restored into that. The proxy soon refused plain checks, but the watcher was told that a revoked user was allowed, and its checkpoints went on. Version 7 refused neither.

**Cause.** The [refusal of a cluster that awaits promotion](new-client-takes-a-drill.md) applied only to new connections.

**Fix.** When a client refuses its own cluster, it closes all its connections to it. A node that only trails a promotion causes no such thing.

**Cost.** None. A client took up to 10 s to notice the restore, which has [since been fixed](early-promotion-covers-later-restore.md#a-client-that-had-met-the-empty-cluster).

**Test.** `TestARestoreIntoAnEmptyClusterEndsItsGroupsStreams`.

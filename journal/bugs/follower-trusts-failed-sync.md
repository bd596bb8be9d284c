# A restarted backup trusted frames whose sync had failed

State: fixed. CB2, CB4, CB6.

Found by an independent tester (a model), working on backups.

**How it showed.** One `fsync` failed on ext4 over a full thin pool. The follower ended, was restarted, and went on under a clean status. After a remount the file had a hole, and no later change could be restored.

**Cause.** Linux marks the pages of a failed sync as clean. The new run read those frames from the cache, found them sound, and appended after them. Its own syncs then succeeded without writing them.

**Fix.** A run goes on from the change that `continuous.json` names, which is written only after a good sync. It cuts off the rest and fetches it again.
The cut waits for the first chunk from a node, so a service that restarts the follower after the cluster is lost destroys no change that could be restored.

**Considered.** Writing the same bytes again in place depends on what each file system does with an extent whose first write failed. Copying the file needs room for a whole import twice.

**Cost.** After a kill, the changes of one request are fetched again.

**Since then.** The cut [lost changes that could not be fetched again](follower-erases-unnoted-changes.md), so the file is now copied after all.

**Test.** `TestFramesWhoseSyncMayHaveFailedAreWrittenAgain`. It took any file that still began with the same bytes for the unsynced one, and now also asks whether it is the same file.

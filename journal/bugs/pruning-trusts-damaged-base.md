# A backup removed its sound base in favour of a damaged one

State: fixed. CB4, I24.

Found by an audit of every removal and rename in `cli/archive`.

**How it showed.** In a test, one byte of the second base was changed. When that base was `--keep` old, the follower removed the first, and moments within `--keep` could no longer be restored.

**Cause.** Pruning looked only at the manifests. It also chained its steps with `cmp.Or`, which runs every argument, so it deleted a base's files even if the sync of its renaming had failed.

**Fix.** Nothing is removed until the base that replaces it has been read back whole, and the directory has been synced. Each step stops at an error.

The audit found one more fault: after a gap, a failure to begin the new file was only logged. It now ends the command.
The removals of an import's note need no sync, since a note that comes back makes `--resume` ask the cluster, and a note that is missing makes it refuse. A failed backup removes only a directory that it made or locked.

**Cost.** Each base is read once more.

**Test.** `TestNothingIsPrunedInFavourOfADamagedBase`.

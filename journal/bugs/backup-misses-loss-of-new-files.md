# A running backup missed damage to its files

State: fixed. The part about bytes that change was a known issue.

**Found by** an independent tester (a model), but for that part.

**How it showed.** A file of changes, or a new base, was cut short before the follower's next look. Or the newest base was lost, and the one before it was damaged. Or a byte changed. Status stayed clean, and the restore failed.

**Cause.** The follower read the files only at its start. Afterwards it trusted the sizes that it first saw.

**Fix.** A file counts as sound only if it has been read whole since its size, time or ETag changed. All are read again when the newest base changes, and four times in each `--keep`. The committed frames of the file that is being appended to are checked at each look, and a damaged one is ended, so that a new base does not depend on it.

**Cost.** Each file is read back once, and the newest base and its changes four more times a day by default. In a bucket that is traffic. Each look on a disk reads up to 16 MiB.

**What is left.** Older bases, and the changes before the newest, are read only before something is removed. A reading from a disk may come from the cache.

**Tests.** Six new cases of `TestAFollowerMendsTheLossOfAnyFileThatARestoreNeeds`. The tester's script passes in its three modes.

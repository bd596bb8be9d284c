# `restore --resume` took its own moment for another

State: fixed.

**Found by** a reader (a model), as [a lead](../leads-on-storage.md).

**How it showed.** `--until` was exactly the time of a backup's last change. The backup then grew, and the same command with `--resume` was refused.

**Cause.** A moment also holds the tokens up to the next change, if there is one. So its name changed once there was.

**Fix.** A moment whose time is that of its last change holds no later token.

**Test.** `TestTheTimeOfABackupsLastChangeNamesTheSameMomentOnceItHasGrown`.

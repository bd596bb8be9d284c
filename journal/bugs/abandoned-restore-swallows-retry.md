# An abandoned restore's keys swallowed a revocation

State: fixed. P1, P2, I14.

Found by an independent tester (a model), working on backups.

**How it showed.** A restore was stopped after it had sent a revocation's key. Once its trail had been trimmed, an earlier moment was restored into the same cluster. The revocation was made again under its key, and was acknowledged and not applied.

**Cause.** Only a search of the trail showed that keys had been inherited, and a trail that was not whole counted as showing none. The keys outlast it.

**Fix.** A restore that brings keys says so in the record that begins it, and such a restore cannot be replaced. For one that began below format 5, a trail that is not whole now refuses another backup.
Each proposal of inherited keys also asks whether the caller's key is still valid, and whether the node has room, as every other write does.

**Cost.** An unfinished restore that has keys, or whose trail has been trimmed, must be finished, or its cluster started afresh.

**Test.** `TestAnAbandonedRestoreIsNotReplacedThoughItsTrailIsGone`.

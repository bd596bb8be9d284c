# Damage from before the newest base cost every later change

State: fixed. I24.

Found by an independent tester (a model), working on backups.

**How it showed.** With one wrong byte in the file during which a base was taken, the restore advised moving earlier files away, and then failed with the same advice. Only the bare base could be restored, which let a revoked user in.

**Cause.** A base is taken in the middle of a file of changes, and reading stopped at a file's first flaw.

**Fix.** In the first file, a flaw from before the oldest base is stepped over: the reader looks for the next sound frame, and goes on if no change after the base can have been lost. It warns that the trail lacks some changes.
Nothing marks the first part of a change that has several. So a frame that may be a later part counts only if the damage is shown to be one frame of an earlier change, by the length or the checksum in its header.

**Considered.** Beginning a file at each base is simpler to read, but does nothing for the backups that exist.

**Cost.** None. A burst of damage that runs up to the very frame after the base may still be refused.

**Test.** `TestDamageBeforeTheBaseCostsNoLaterChange` flips every byte before the base, and some after.

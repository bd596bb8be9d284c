# Damage to backup.json went unnoticed

State: fixed. Found in the work on the fourth version.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** One flipped bit raised the revision in the backup's token. The restore succeeded, and the token of a revocation that it had lost then allowed.

**Cause.** The manifest held the checksums of the other files, and nothing covered its own fields.

**Fix.** The manifest has a checksum of itself, which a restore checks.

**Cost.** None. A backup by an earlier release has no such checksum, and is restored as before.

**Test.** `TestNoFlippedBitInAManifestChangesWhatIsRestored` flips every bit, and fails without the fix.

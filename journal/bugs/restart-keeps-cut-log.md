# A log that was cut just after a restart kept its space

State: fixed. The symptom had [a second cause](trimmed-log-keeps-space.md).

**Found by** an independent tester (a model), trying to break [the fix of a full disk](keyed-flood-frees-no-space.md).

**How it showed.** A lone voter's small disk was filled, and the voter was restarted as its keys expired. Its log was trimmed, but it still held every table, and writes stayed refused.

**Cause.** What is cut stays on disk as the audit trail, and was freed only by a later cut. In a run's first minute a cut keeps everything, and one idempotency key can then hold the next cut back for a day.

**Fix.** The trail is aged with each of the log's marks, whether or not the log is cut again.

**Test.** `TestTheArchiveAgesThoughTheLogIsNotCutAgain` failed before the fix.

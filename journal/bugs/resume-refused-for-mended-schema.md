# A restore could not be resumed if the parser mends its schema

State: fixed. No release had it.

**Found by** an independent tester (a model), who killed restores at random.

**How it showed.** A continuous backup had an idempotency key, and a schema from after its base with CRLF line ends. Once the restore was stopped, `--resume` was refused for good as the restore of another backup.

**Cause.** `BeginRestore` compared the stored schema's mended text with the client's raw text. It used to begin again, until [a restore with keys could no longer be replaced](abandoned-restore-swallows-retry.md).

**Fix.** It compares the two mended texts. Nothing else compares a mended text with a raw one.

**Test.** `TestARestoreIsResumedThoughTheParserMendsItsSchema` fails without the fix.

# A new schema dropped a live ban while the log's time was wrong

State: fixed.

**Found by** an independent tester (a model), working on wrong clocks.

**How it showed.** The log's time was two hours ahead, so checks were refused. The operator wrote the schema without expiry. It was accepted, checks resumed, and a user who was banned for another hour was allowed.

**Cause.** The search for rows that a schema would strand passed over those that had expired by the log's time, and nothing asked whether that time was in doubt.

**Fix.** A schema that drops a form with expiry goes through `judgeByTime`, like [a precondition](expired-grant-passes-precondition.md). So do an undo, and the refusal to create a row that exists only until an expiry.

**Cost.** Such a schema cannot be written until the doubt has ended, even if no row has that form.

**Test.** `TestWhatGoesByExpiryIsRefusedWhileTheTimeIsInDoubt` fails without the fix.

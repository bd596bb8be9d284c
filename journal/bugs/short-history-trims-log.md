# A history shorter than the log's tail cut the tail too

State: fixed. X111.

**Found by** an independent tester (a model), working on retention.

**How it showed.** With `history: 10s` and `log_tail: 1h`, a Watch from two minutes ago could not resume.

**Cause.** The controller asked its store for the revision of an hour ago, and took the oldest one kept for the answer.

**Fix.** It trims by that revision only if its time is old enough. Otherwise it goes by the heads that it noted at least `log_tail` ago.

**Cost.** Those notes are in memory. Where the history is the shorter, the log is trimmed by age only while some region's controller has run for longer than `log_tail`.

**Test.** `TestTheLogKeepsItsTailThoughTheHistoryIsShorter` fails without the fix.

The script passes.

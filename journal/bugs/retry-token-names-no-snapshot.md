# After a restore, a retry's token named the middle of the restore

State: fixed. CB8, T4.

Found by an independent tester (a model), working on backups.

**How it showed.** As an exact snapshot the token got `UNAVAILABLE` for good, with advice to resume a restore that had finished. A Watch from it was sent every restored row as a new write.

**Cause.** A key is inherited in a record before the rows, and a retry is answered with that record's revision.

**Fix.** Once the restore has finished, such a token is treated as the first try's is: it works with `at_least_as_fresh`, and is `OUT_OF_RANGE` as an exact snapshot or in a Watch.

**Considered.** Answering with the restore's last revision needs that to be stored, by the voters, and would name a snapshot that has later writes too.

**Cost.** None. Where the log's tail is longer than the history, a Watch from such a token is not refused after the history has passed it.

**Test.** `TestARetrysTokenIsLikeOneFromBeforeTheRestore`.

# A guarded write or a partial deletion never committed while its first matches kept expiring

State: fixed. It came with the fixes of [X8](deletion-result.md) and [X61](expired-precondition.md).

**Found by** an independent tester (a model), working on writes and deletions.

**How it showed.** An object's grants had ids that grow and one lifetime, as sessions do. With 200 expiring a second, a revocation with `MUST_MATCH` got `ABORTED` after two minutes, though thousands of rows matched. So did a partial deletion.

**Cause.** Each attempt rested on the first match, and the log rejects it if that has expired. Here the first was always the next to expire.

**Fix.** A later attempt reads on until a match outlasts four times what the request has taken so far, and otherwise takes the one that expires last.

**Considered.** Always looking for one that lasts two minutes would make every such write read thousands of rows.

**Cost.** None for a first attempt.

**Test.** `TestARequestCommitsThoughItsFirstMatchesKeepExpiring` fails without the fix. The tester's script passes.

# The guide's offboarding never ended under the guide's job key

State: fixed. X87.

**Found by** an independent tester (a model), working on the clients and keys.

**How it showed.** For a user with over 100,000 rows, every round returned the first round's PARTIAL.

**Cause.** The rounds were the same request under the same Idempotency-Key, so they were repeats.

**Fix.** The recipe derives a key for each round from the job's, so a second run of the job replays the same rounds.
The Go client does the same for a loop under one `WithIdempotencyKey` context, by counting its `PARTIAL` replies.

**Cost.** None.

**Test.** `TestOffboardingRemovesOneUsersGrantsAndNothingElse` runs three rounds under a job's key, and then the job again.
`TestADeletionInRoundsEndsUnderOneKeyAndIsReplayed` covers the client, and fails without its part.

# One key's counts held up another key's lookups

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on limits.

**How it showed.** Beside 40 costly counts, another key's lookup of one document took 20 s.

**Cause.** A lookup's checks name no client, so those of all keys waited in one lane.

**Fix.** Each key has a lane for its lookups. It shares a memory account with that of the key's checks.

**Test.** `TestOneKeysLongPassesHoldUpNoOthers` fails without the fix.

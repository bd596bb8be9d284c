# A follower could take a first base that had no time

State: fixed. CB7.

Suspected by an independent tester (a model) from the code, and shown by the test below.

**How it showed.** A follower that was started against an early release with no schema waited, and then saved a base with no time. Such a base passes for any `--until`, however early.

**Cause.** Only the follower's first request was checked for a time, and without a schema that has no snapshot.

**Fix.** Every base is checked before it gets its name.

**Cost.** Against such a node, the refusal comes after one export.

**Test.** `TestAnOldNodeGivesNoBaseThoughItHadNoSchemaAtFirst`.

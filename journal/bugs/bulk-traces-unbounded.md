# The traces of a bulk check had no bound on their size

State: fixed.

**Found by** reading the code, while writing `TestLargeCallsAreChargedForWhatTheyHold`.

**How it showed.** Under a schema of 1 MiB, a bulk check of 2,000 items with `with_tracing` was refused, since its response would have taken 2 GB. The traces themselves were never charged.

**Cause.** Each trace repeats the schema, and only their time was bounded.

**Fix.** Each trace is charged. After 16 MiB, the later ones are cut at their first step, as they already were after 5 s.

**Cost.** Those later traces have no `schema_used`.

**Test.** `TestTheTracesOfALargeBulkCheckAreCutSoThatItIsAnswered` fails without the fix.

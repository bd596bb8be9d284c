# `pemba schema plan` takes a reordered union for a change

State: open.

Found by an independent tester (a model), working on the operator's tools and connectors.

**How it showed.** It exits with 3 if a relationship's caveat lacks its context, and with 2 past 100,000 objects. The manual promises 0.

**Cause.** A permission is evaluated if its text differs, though its normal form has proved it the same. Two conditional answers then count as a possible change.

**What is left to try.** Leaving out what the normal form has proved is one line, and mends both. It was tried and taken out: five cases of three tests use a reordering to reach sampling and the time limit, and need other triggers first.

**Test.** `TestAReorderingChangesNoConditionalAnswer` is an expected failure.

# `pemba erase` and `pemba explain` never fitted a key's rate

State: fixed.

**Found by** an independent tester (a model).

**How it showed.** With `rate=100`, an erasure of 100 users always ended with "try again in 6ms", and with `rate=2` so did one of a single user. `pemba explain` failed every line after the first second's worth.

**Cause.** Each command makes many calls, and neither waited when a node said to. An erasure spent the quota on its reads, and its change was then refused. A refused read also hid the warning about a misspelt id.

**Fix.** Both repeat a call for as long as the node says when to. They share `outcome.WithinQuota` with `pemba schema plan`, which had such a loop.

**Cost.** None.

**Test.** `TestErasuresAndExplanationsWaitForTheirKeysQuota` failed without the fix.

# An AuthZEN batch was denied by an old schema

State: fixed.

**Found by** an independent tester (a model), checking a record of requests against the promises.

**How it showed.** A node that lagged, was cut off or had an empty disk answered 200 and `"decision": false` for `ana@acme.com`, even with her grant's token.

**Cause.** Each item's ids were judged by the node's own head, whose schema did not yet have `use extended_ids`, and that was made the item's decision.

**Fix.** An id is refused only by [the latest snapshot](../proved-snapshots.md). If the node cannot reach that, the whole call fails with 503.

**Cost.** A batch with an id that the schema refuses takes one trip to a majority.

**Test.** `TestAnAuthZENBatchIsNotDeniedByAnOldSchema` failed before the fix.

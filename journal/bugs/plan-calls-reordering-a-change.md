# `pemba schema plan` took a reordered union for a change

State: fixed.

Found by an independent tester (a model), working on the operator's tools and connectors.

**How it showed.** It exited with 3 if a relationship's caveat lacked its context, and with 2 past 100,000 objects. The manual promises 0.

**Cause.** A permission was evaluated if its text differed, though its normal form had proved it the same. Two conditional answers then counted as a possible change.

**Fix.** Only what the normal form leaves in doubt is evaluated, and the second comparison of the schemas is gone.
That showed a gap which the second had covered: a permission did not count as redefined when the relation that its arrow follows was. The relation itself did, so no exit status was wrong. Both count now.

**Tests.** `TestAReorderingChangesNoConditionalAnswer`. Tests that used a reordering to reach sampling, the time limit and quotas now use `a + b + (a & b)`, which only the data can show to be the same.

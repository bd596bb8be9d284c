# An OpenFGA store's tests passed under another schema than was imported

State: fixed.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** Ids with `@` occurred only in a test's own tuples. The test passed, and the cluster then refused such requests.

**Cause.** Each test got `use extended_ids` if it needed that, but the schema that was kept went by the store's tuples alone.

**Fix.** The schema has that line if any test needs it.

**Cost.** A cluster that was given the earlier translation needs the new schema before the store can be imported again.

**Test.** `TestTheSchemaTakesTheIDsThatOnlyTestsHave`.

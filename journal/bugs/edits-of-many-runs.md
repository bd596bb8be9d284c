# A check of a user who belonged to objects of very many types took seconds

State: fixed.

**Found by.** An independent tester (a model), with a schema of 45,000 types and two users who each joined one object of every type.

**How it showed.** On an idle node, the first user's checks took seconds, or failed after 4 s. With 20,000 types they took 1 s.

**Cause.** A list's runs are in no order. `list.Apply` searched the list from its start for each kind that had an edit, so a list that was half merged cost the product of its kinds in the base and in the delta.
`list.Union`, which adds an import's part, did the same in both directions.

**Fix.** Both note the runs that they must merge in their one pass through the list, and sort those.

**Cost.** Not timed apart. The tester's checks now take 2 to 26 ms.

**Test.** `TestAListOfVeryManyRunsIsEditedInOnePass` takes about a second. Without the fix it needs 10^11 steps, and we stopped it after 8 s.

**Not mended.** A check calls `Find` for each kind that it tests a subject's list for. A merge did so too, [until later](table-of-many-runs.md).

# `pemba schema plan` missed what changed through the left side of an arrow

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on the tools for schemas.

**How it showed.** A caveat on `team` was edited, under `manage = team->admin`. The plan said that no answer would change, and Ana gained `manage`. A dropped form of `parent` was missed likewise.

**Cause.** A permission is evaluated only if one of its sources differs. `Schema.Inputs` gives an arrow's targets, and not the relation that it follows.

**Fix.** A permission differs if a relation that one of its arrows follows does.

**Test.** `TestAPlanNamesEveryPermissionThatAnyEditChangesAndItsExamplesAreTrue` makes random edits of random schemas, and compares the plan with all checks under both. It and `TestAPlanSeesChangesThatNoStoredMemberShows` fail without the fix.

# `pemba schema plan` missed a ban on a group whose members are assumed

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on the tools for schemas.

**How it showed.** A document had one sign-on group as viewers and banned another. No membership was stored, since calls assumed them. A plan that dropped `- banned` exited with 0.

**Cause.** Each set was tried alone as the subject. One that is only subtracted or intersected is denied under both schemas.

**Fix.** The reference's circuit is also solved over decision diagrams, with a variable for each set in the object's reach that the subject could be assumed in. That compares all combinations at once, for a stranger and for each class of named subject that has something more. The report gives one example in each direction. Past 524,288 steps for one subject it says that it could not tell, and exits with 2.

**Not chosen.** Pairs of sets miss `a & b - c`. Comparing the two expressions alone would call the last step of renaming a relation a change, though both relations name the same groups.

**Not covered** at first: [assumed parents, subgroups and grants](plan-ignores-assumed-links.md).

**Cost.** A plan can now exit with 3 for a cluster that never assumes anything, since it cannot know that. It examines fewer objects in its minute, which was not measured.

**Test.** `TestAPlanSeesChangesThatNoStoredMemberShows` fails without the fix. So does `TestAPlanNamesEveryPermissionThatAnyEditChangesAndItsExamplesAreTrue`, which assumes random memberships, and holds each example to the plain reference.

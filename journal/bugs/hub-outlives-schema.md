# After a new schema, a group's admins were allowed as its members

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** Teams nested 60 deep were checked often enough to earn a hub. A schema then added an unrelated type at the top of its text. After some 70 more checks, a user who only administered a group was allowed as its member, even fully consistently, until the hub happened to be replaced.

**Cause.** A hub's centre is a vertex and a set's index, which is the relation's place in the plan. The next hub was made at the old one's centre, or at a nominee of the same age, and only the index's range was tested. Under the new plan it named a relation of another type, so a team's links were read by a group's lanes.

**Fix.** A centre that outlasts a view is a `site`, which carries its plan. A hub is made only at a site of the present plan, and that is asserted.

**Cost.** After a new schema, each hub is earned again from its first nominee.

**Test.** `TestAHubsCentreDoesNotOutliveItsPlan` fails without the fix.

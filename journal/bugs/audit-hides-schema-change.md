# The audit of an object left out the schema that changed its access

State: fixed.

**Found by** an independent tester (a model), working on the audit trail.

**How it showed.** Eve was a viewer of a document, and was banned from it. A stale schema turned `viewer - banned` back into `viewer`. `pemba audit --object` showed only the grant and the ban, while checks allowed her.

**Cause.** A filter on relationships was applied to changes of schema, which have none.

**Fix.** No filter on an object or a subject leaves out a change of schema, in a cluster's own trail or in one that it has inherited. Such a change does not count as a match, so a misspelt type or relation is still an error.

**Rejected.** To list only the schemas that bear on the selected type. That needs the schema before each, which the trail may no longer have, and an inherited trail never has. It also needs an analysis through arrows, subjects and caveats, any gap in which would hide a change again.

**Cost.** One line for each change of schema in the period. A key that is limited to types learns its time and the name of the key that made it, as `pemba undo` already told it.

**Tests.** `TestAuditAndUndo` and `TestTheAuditOfAnObjectListsChangesOfSchema` fail without the fix.

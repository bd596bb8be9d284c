# `pemba schema plan` passed a change that only an assumed parent, subgroup or grant shows

State: fixed. de224f49 has it.

**Found by** the fix of [plan-misses-group-ban](plan-misses-group-ban.md), which left it out, and stated it as a limit.

**How it showed.** No stored document had a parent, since calls assumed `doc:new#parent@folder:team`. A plan that dropped `parent->view` said "No answer would change". So did one that dropped `group#member` from a relation with no such row, after which calls that assumed a subgroup failed.

**Cause.** The plan took the stored relationships, and memberships of the subject, for all that a check can see. A call may assume any relationship without a condition, so no amount of stored data proves that nothing changes.

**Fix.** Data now only finds changes. Exit status 0 needs a proof from the two schemas: every permission keeps its formula, and no caveat that a relation takes has changed. Formulas are compared in a normal form that only regroups and reorders operands, since `a - a` is not `nil` where `a` is conditional or on a cycle. Decision diagrams, tried first, [proved too much](plan-absorbs-failing-operand.md). A new relation counts as empty, and a new permission is written out. Anything else gives 2, and the report names the permission. Dropping any form that could be assumed gives 3. A form that becomes assumable changes no answer, since such calls failed, and the report names it.

**Not chosen.** Searching for assumed links that show a difference would turn more 2s into 3s, but the search has no bound, and could still not give 0. A flag for those who assume nothing would be an option in place of a fix.

**Cost.** An edit that changes a permission's meaning, but no answer on the stored data, gives 2 where it gave 0, even if no call assumes anything. So does an arrow to a renamed target.

**Test.** `TestAPlanThatPassesHoldsWhateverCallsAssume` stores nothing, and holds each plan that passes to the reference on random assumed graphs. It fails without the fix.

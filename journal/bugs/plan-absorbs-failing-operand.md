# `pemba schema plan` passed an edit that turned a conditional answer into a failure

State: fixed. de224f49 passes it too, as it does every edit that only assumed relationships show.

**Found by** an independent tester (a model), fuzzing the fix of [plan-ignores-assumed-links](plan-ignores-assumed-links.md).

**How it showed.** `x` became `x + (x & y)`, and the plan exited with 0. For a call that assumed a parent, x was conditional and y's caveat failed, so the check now failed.

**Cause.** The two formulas were compared as decision diagrams, which absorb y. A check reports the failures of all operands that its answer may still depend on, as they are written.

**Fix.** Formulas are compared in a normal form that uses only regrouping, reordering, repeats, `nil` and De Morgan's laws. Those keep the operands that an open answer depends on.

**Cost.** Distributing or absorbing an operand gives 2.

**Test.** A case of `TestAPlanSeesChangesThatNoStoredMemberShows` fails without the fix.

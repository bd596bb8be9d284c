# `pemba schema plan` missed a ban on a sign-on group if any arrow went on from groups' members

State: fixed. No release has it in this form, since de224f49 misses all such bans.

**Found by** an independent tester (a model), working on the tools for schemas.

**How it showed.** As [plan-misses-group-ban](plan-misses-group-ban.md), but the group type also had an unrelated `permission managers = member->manager`. A plan that dropped `- banned` exited with 0.

**Cause.** A membership from which some arrow of the schema went on was taken for a parent, and was not tried for any permission. Nothing said that it had been left out.

**Fix.** Only the arrows that the compared permission depends on count. Where one of those does go on from a membership, the plan [no longer passes](plan-ignores-assumed-links.md).

**Test.** `TestAPlanSeesChangesThatNoStoredMemberShows` now has such an arrow in its schema, and fails without the fix.

# `pemba schema plan` missed an assumed membership of the very group that is checked

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on the tools for schemas.

**How it showed.** Calls assumed `group:eng#direct@user:dan`, and Dan was suspended from that group. A plan that dropped the suspension from `group#post` exited with 0.

**Cause.** On the resource itself, only a set that a userset or an arrow names directly was tried as a membership.

**Fix.** That of [plan-ignores-assumed-links](plan-ignores-assumed-links.md), which makes the kind impossible. The plan exits with 2 and names the permission. It gives no example.

**Test.** `TestAPlanThatPassesHoldsWhateverCallsAssume`. The tester's script passes.

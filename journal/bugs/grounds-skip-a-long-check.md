# A change's required permission could rest on a ban that nothing watched

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), reading the code.

**How it showed.** It was a lead from reading the code, and was shown only with a checker that a test made fail. It needs an operand whose own check passes 4,000,000 steps although the whole permission's does not.

**Cause.** The grounds of a permission follow the operands that checks bear out. One that ran out of steps was taken for undefined and left out, although it has an answer. A ban that was written meanwhile would then not have conflicted with the change.

**Fix.** Such a change is refused, as resting on too much.

**Test.** `TestGroundsAreRefusedIfABanCannotBeChecked` fails without the fix.

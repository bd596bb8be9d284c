# A key could write a thousand times its quota

State: fixed. No release had it.

**Found by** a reviewer (a model), reading the code.

**How it showed.** A key with `rate=5` made three Change calls in a row, each of which gave a relation 1,000 subjects.

**Cause.** Only a change's plain updates were counted.

**Fix.** Each replacement, new subject, deleted object and required permission counts too.

**Test.** The case `change` of `TestAKeyOverItsRateIsToldWhenToReturn` fails without the fix.

# `pemba schema plan` could say that no answer would change when one would

State: fixed. No release had it.

**Found by** a reviewer (a model), reading the code.

**How it showed.** A document had the viewers `bot:ci` and `user:ana`, and banned `user:*`. A plan that added `- banned` exited with 0, though Ana would lose access.

**Cause.** Subjects that the same lists name were taken to have the same answers, and only the first was checked. But a wildcard bears on one type alone. The random test had only users as direct subjects.

**Fix.** Only subjects of one type count as alike.

**Test.** `TestAWildcardTellsApartTheTypesInOneList` fails without the fix.

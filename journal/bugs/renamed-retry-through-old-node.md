# A restore that was refused for its clients' names went on through an old node

State: fixed.

**Found by** an independent tester (a model), working on the fix of [renamed-retry-below-format-5](renamed-retry-below-format-5.md).

**How it showed.** The upgraded node refused, the command turned to one of the fifth release, and that accepted. A renamed client's retry then undid a revocation.

**Cause.** Only a new node judged the names, and an old one ignores the fields that it does not know.

**Fix.** A restore that brings keys or names sends its backup's snapshot in a new field, and leaves the old one empty. An old node then refuses before it changes anything, and the command turns to the next.

**Considered.** A mark in the reply would tell the command only once the old node had begun the restore, which then keeps status from being clean during the upgrade.

**Cost.** This version's command restores a backup with keys only through a node of this version.

**Test.** `TestNoOldNodeBeginsARestoreThatBringsKeys` fails without the fix.

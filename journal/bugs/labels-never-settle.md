# Labels never settled while groups kept changing

State: fixed.

**How it showed.** In a [fault test](../fault-tests.md) with tangled groups, no home answered in 80 s, and nearly every node said that it was warming. Answers were right.

**Cause.** Labels settled only after five rounds in a row that each changed under a thousandth of them. A steady supply of new groups leaves no such round.

**Fix.** They also count as settled after 128 rounds. They are only advice, and go on spreading.

**Cost.** A hierarchy that takes more rounds than that to agree has several homes for a while, which takes memory. A node that is short of CPU may still take minutes over its rounds.

**Test.** `TestLabelsSettleThoughNewGroupsNeverStopComing` fails without the fix.

# Idempotency keys were asked only of a voter whose disk hung

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** A voter lacked keys, and its nearest peer's disk hung. Every keyed write of its region failed, though three other voters had all the keys.

**Cause.** The copy chose the nearest voter that answered pings, and lookups asked only the copy's source.

**Fix.** Both go through the voters in the order of the [one rule for who counts](../who-counts.md), and a lookup turns to the next if one fails. The remembered source is deleted.

**Cost.** A lookup may first ask a nearer voter that lacks keys too.

**Tests.** `TestKeysAreNotAskedOnlyOfAHungVoter` failed before the fix.

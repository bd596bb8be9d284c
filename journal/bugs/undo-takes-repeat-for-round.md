# Undo takes an identical deletion for the next round of an abandoned one

State: open. It is what is left of [an earlier bug](undo-gives-back-access.md).

**Found by** an independent tester (a model), working on the operator's tools.

**How it shows.** A partial deletion is abandoned. Within five minutes the user is offboarded on purpose, with the same key, filter, limit and metadata. An undo of both with `--object` puts back a row of the first.

**Cause.** The two requests are byte for byte those of one deletion in two rounds, which the manual promises can be undone for one object. So no rule can both allow that and refuse this.

**Tried.** Recording the limit fixed every case in which the requests differ. Refusing both cases would break that promise.

**Test.** `TestAnIdenticalDeletionIsNoRoundOfAnAbandonedOne` is expected to fail.

# Exports, a new arrow and a rewritten group slow checks

State: partly fixed.

**Found by** `events.sh`.

**How it showed.** Each made 9 to 20 seconds with a p99 over 10 ms, where the manual says that checks take about as long as before.

**Cause.** Pages of 10,000 rows were made, sent and encoded in single steps. A cursor made many reads between two chances to give way. A new schema's work took a guaranteed half of the cores, although no check missed it.

**Fix.** A busy node uses short pages, a cursor gives way after each read, and a new schema's work heals only on a saturated node. Nothing was changed for the group. [The journal](../slow-events.md) has the figures, and what is left.

**Tests.** `TestTheLinksOfANewArrowHealOnlyOnceChecksQueue` and `TestMergesThatOnlySubjectsListsNeedHealOnlyOnceChecksQueue`. The rest is a matter of real time, which only `events.sh` shows.

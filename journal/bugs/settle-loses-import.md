# A slot move dropped the only copy of an acknowledged import

State: fixed. X54.

**Found by** an independent tester (a model), working on slot moves and imports.

**How it showed.** A node that had copied its slots was paused during an import. It woke, and the move was settled on its stale report. The old owner dropped the slots 15 s later, and with them the only copy of half of the import. Those slots then failed for good.

**Cause.** Nothing kept count of an import's copies. A node dropped slots by a timer, and one that lacked rows asked only the current owners.

**Fix.** `replica/custody.go` states the invariant, and three steps check it. A node drops a slot only once an owner in its region vouches for it at the placement's revision, and until then keeps it, even through imports that it is not sent. A node that lacks rows or whole slots asks every member in the end. An import counts a copy only if its node vouches for it under the current placement, never on a joining node, which can be removed at once, and on a leaving one only if its heirs have staged the rows too.

**Not chosen.** Having the log refuse a settle after any newer import. Steady imports would hold up every move, and it would not cover a failed node's return.

**Cost.** One call to the new owner before a drop. Slots stay on the old owner while the new one is down, or runs an older release. An import waits up to 5 s for a node that serves slots but is behind the log, and does not count it. A region does not count while its only live copy of a slot is on a joining node, or on a leaving one whose heir is down.

**Tests.** `TestSlotsAreKeptUntilTheirOwnerHasEveryImport` and `TestSlotsThatHaveMovedAreKeptThroughALaterImport` fail without the fix. `TestACopyThatMayBeRemovedCountsOnlyWithItsHeirs` covers the counting, and `TestMoveSeeds` simulates moves during imports.

The script passes.
Without the fix `TestMoveSeeds` fails at least 6 of its first 24 seeds, and with it 150 seeds passed.

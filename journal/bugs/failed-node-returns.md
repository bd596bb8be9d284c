# A failed node's return made its heirs drop the only copy of an import

State: fixed. X56.

**Found by** an independent tester (a model), working on slot moves and imports.

**How it showed.** A node was `failed`, and an import was stored on its heir alone. The node returned before the move was settled, and took its slots back. The heir dropped them 15 s later, and they failed for good.

**Cause and fix.** Those of [settle-loses-import](settle-loses-import.md), which also has the cost. The node still returns at once, but its heir keeps the slots until it vouches for them, and is asked for the rows.

**Test.** `TestSlotsAreKeptUntilTheirOwnerHasEveryImport` commits this sequence of placements, and fails without the fix.

The script passes.

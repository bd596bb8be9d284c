# Two imports, each missed by the other's node, stopped both nodes for good

State: fixed. X55.

**Found by** an independent tester (a model), working on slot moves and imports.

**How it showed.** Two nodes were cut from each other, and each took an import stream. Each then lacked the other's rows, served nothing, and so gave nothing.

**Cause.** A node gave an import's rows only for slots that it served, which assumes that some node has every import.

**Fix.** A node gives an import for every slot that has it, whatever others the slot lacks. A node that finds no peer with all of a run of imports asks for them one at a time, and slots that cannot be mended yet no longer hold up the others. Only a node that serves a slot may say that the slot must be copied whole. Nothing on disk or on the wire changed, so a cluster that is stuck mends itself once its nodes are upgraded.

**Cost.** None that was seen.

**Test.** `TestNodesThatMissedEachOthersImportsMendEachOther`, with two and three nodes, fails without the fix. It restarts the stuck nodes before they can reach each other.

The script passes.

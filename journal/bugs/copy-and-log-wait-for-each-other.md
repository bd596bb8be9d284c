# A node that was copying slots could stop following the log for a minute

State: fixed.

**Found by** an independent tester (a model), by reading. Two tries on real processes did not show it, and it was then reproduced in the simulation.

**How it showed.** A node with little memory held half of the slots, and was copying the others. It missed an import, and 70,000 rows were written. It then took no record for 64 s, which is far longer than a node may answer checks without the log.

**Cause.** Three waits made a ring. Slots that lack an import cannot be merged, so their rows filled the delta, and the node [stopped following the log](replay-after-missed-import.md) until they were mended. Mending comes after the copy, in the same loop. And the copy was ahead of the node, so it waited for the log. Only that wait's limit of a minute ended it.

**Fix.** While the log waits for mending, a copy that is ahead of the node is given up at once, and no other begins. The slots are mended, and copying then goes on. The same case now takes 2.8 s.

**Cost.** A transfer that is given up is made again, as it was after the minute. One that is still arriving is first allowed to end, and each is sized to take 15 s.

**Test.** `TestACopyMakesWayForTheMendingThatTheLogAwaits` fails without the fix.

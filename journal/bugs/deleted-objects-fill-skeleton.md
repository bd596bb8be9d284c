# Deleted objects filled the skeleton, and checks failed for a minute, again and again

State: fixed, where two skeletons fit in memory. Elsewhere it is eased.

Found by an independent tester (a model), working on long runs.

**How it showed.** A writer shared new folders with new groups, and deleted each share a second later. The skeleton grew by 30 bytes for each id, until it dropped its users. The node then read a second skeleton with no room for it, and up to 84% of checks failed.

**Cause.** Numbers are never reused. A graph was replaced only once it had twice as many objects as links, which lies beyond the budget of a node that is sized by the manual.

**Fix.** A graph counts the links that it loses. When those could have left too many objects dead, it marks the live ones and counts the rest. It asks for a successor once the dead take half as much as the live, and earlier if the successor would otherwise not fit. Cells always take turns for that. In the script, 1.4 million folders and as many groups came and went, the skeleton stayed between 15 and 29 MiB of its 50, and no check failed.

Reusing numbers would need no second graph. It was not tried: lists, caches, hubs, labels and saved changes all hold numbers, and a mistake there gives a wrong answer.

**Cost.** A count reads all links once, and gives way to checks. Each replacement reads the skeleton, and the node's lists make room meanwhile. A node whose skeleton takes nearly half of its budget or more still goes without it during that read. It now does so before it has lost its subjects, and in turn with the other cells.

**Test.** `TestDeletedObjectsAreReclaimedBeforeTheyCostTheSubjects`, which also shows that a fixed pool of ids has no graph replaced.

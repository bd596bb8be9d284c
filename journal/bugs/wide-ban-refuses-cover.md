# A cover was refused for memory if its subject had a ban above very many folders

State: fixed. No release has it: it came with the first fix of [cover-inexact-below-limit](cover-inexact-below-limit.md).

**Found by** an independent tester (a model), working on checks and covers.

**How it showed.** Ana saw one folder, and was banned at the top of 1.9 million others. A node in a small container refused her cover, where de224f49 gave an inexact one. So did a larger node, for four such covers at once.

**Cause.** The ban's way was allowed half of a cover's 512 MiB, whatever the node could give, and the budget's refusal failed the call.

**Fix.** Past 100,000 relationships the way only borrows memory: it waits for none, a refusal ends the walk and not the call, and all of it is given back afterwards.

**A first try** kept the tables that such a walk had swept, and three of four concurrent covers were still refused. The second still had some refused in two runs of five, since a borrower kept its room for seconds while others waited for what they needed. It now gives up as soon as any lookup waits, which `TestACoverGivesBackWhatItHasBorrowedWhenAnotherCallWaits` holds. Ten runs of the script then passed.

**Cost.** Whether such a cover is exact can depend on the node's load.

**Test.** `TestABanWhoseWayTheNodeHasNoRoomForDoesNotFailTheCover` fails without the fix, and the random covers now also run on an engine that can borrow nothing.

# Hierarchies that were joined keep one home after they are parted

State: fixed.

Found by an independent tester (a model), working on homes.

**How it showed.** One group took in 50 hierarchies for 75 s, and was deleted. Checks fell from about 400 a second to between 10 and 60, and stayed there. Moving teams does the same. Version 7 has it too, and no answer is wrong.

**Cause.** [A new generation](../home-generations.md) begins only once a label has changed. A deleted link changes none, and nor does a move among equal labels.

Two more causes hid behind that one. The node that owns the deleted link is not the home, and only the home's halo shows that a renewal is urgent. And a home with too many guests drops them all in a sweep, so its halo is cut only for moments, which a look every 30 s mostly missed. That is why our first simulation found no cut halo.

**Fix.** Each round of labelling sums a digest of the links that it follows. A node whose digest has changed says so in its exchanges, in one more field that version 7 ignores, and that is a reason to renew for the whole cell. A halo counts as cut if it has been since the last look.
With the digest alone, the test still failed in two runs of six.

**Cost.** A cell whose links between groups change renews every 30 minutes, even if no label has changed. Parted hierarchies keep one home for a minute or two while that home is overfull, and otherwise for up to those 30 minutes.

**Test.** `TestHierarchiesThatAreJoinedAndPartedHaveTheirOwnHomesAgain`. Without the fix, one node of eight stays the home of all. The tester's script was not run again.

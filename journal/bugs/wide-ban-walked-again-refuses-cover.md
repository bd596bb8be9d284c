# A cover walked a ban that had not fitted once more, and was refused for memory

State: fixed. No release has this trigger: it came with the second fix of [cover-inexact-below-limit](cover-inexact-below-limit.md).

**Found by** an independent tester (a model), trying the fix of [wide-ban-refuses-cover](wide-ban-refuses-cover.md).

**How it showed.** Ana had 95,000 documents, and was banned above 600,000 folders with long ids. A small node refused her cover, where de224f49 gave an inexact one.

**Cause.** Once the ban's way had not fitted, her own documents were listed. Deciding so many made it seem worth listing the ban after all, and that walk did not borrow its memory.

**Fix.** Past 100,000 relationships, every walk that only spares checks or narrows the cover borrows its memory (`listBorrowing`). If there is none to spare, checks decide.

**A first try** only kept the ban that had not fitted from being walked again. A second wide ban still failed the cover, and so did the ban's parents if the subject had very many folders.

**Cost.** On a node with no memory to spare, such a cover takes a check for each object that the list would have settled.

**Test.** `TestNoListThatOnlySparesChecksFailsTheCover` fails without the fix, with one ban and with two. The random covers also run on an engine that borrows from its third relationship.

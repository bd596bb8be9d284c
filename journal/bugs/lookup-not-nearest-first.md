# LookupResources was not nearest first past a long list

State: fixed. X124.

Found by an independent tester (a model), working on checks and lookups.

**How it showed.** A document two groups away came after 2,176 of 3,000 direct ones.

**Cause.** The rest of a long list was queued behind the farther lists that its first page led to.

**Fix.** A new order holds back what a level reaches until the level has been read. A position counts candidates, so the order applies only to snapshots at `format.Level3`, and older cursors go on in theirs.

**Cost.** A first result waits until all nearer lists have been read to their ends, and each set of the next level holds 64 more bytes meanwhile.

**Test.** `TestResourcesComeNearestFirstHoweverLongTheirLists` fails without the fix. The script passes.

**A second fix.** Past 1,048,576 candidates the walk was repeated for shares of the ids' digests, to bound its memory, and only each share was nearest first. From `format.Level5` it is repeated for stretches of the walk itself: one pass notes the next million ids, and the next strikes out those that came earlier and gives the rest in order.

The passes are now one for each million candidates, duplicates included, but each goes only as far as its stretch. That is less work where few resources are reached twice, and more where most are reached many times. It was not timed. `TestResourcesComeNearestFirstPastTheIDsThatAreRemembered` fails without it, and `TestStretchesGiveEachFirstOccurrenceInOrder` holds it to a plain list.

# LookupResources was not nearest first past a long list

State: partly fixed. X124.

Found by an independent tester (a model), working on checks and lookups.

**How it showed.** A document two groups away came after 2,176 of 3,000 direct ones.

**Cause.** The rest of a long list was queued behind the farther lists that its first page led to.

**Fix.** A new order holds back what a level reaches until the level has been read. A position counts candidates, so the order applies only to snapshots at `format.Level3`, and older cursors go on in theirs.

**Cost.** A first result waits until all nearer lists have been read to their ends, and each set of the next level holds 64 more bytes meanwhile.

**Test.** `TestResourcesComeNearestFirstHoweverLongTheirLists` fails without the fix. The script passes.

**Still open.** Past 1,048,576 candidates the walk is repeated for shares of the ids, to bound its memory, and only each share is nearest first. No fix was tried. `TestResourcesComeNearestFirstPastTheIDsThatAreRemembered` is expected to fail.

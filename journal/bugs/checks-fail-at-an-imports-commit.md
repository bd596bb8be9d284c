# Checks fail at the commit of a large import

State: fixed.

**Found by** `events.sh`, and `onboarding` on real machines.

**How it showed.** An import of 5 million relationships failed 131,930 checks at 400,000 a second. Beside `onboarding`, 36,226 failed in three minutes.

**Cause.** The skeleton's commit made an edit of each inner link, on every node at once, while checks with fresh tokens waited for it. Checks of the objects that an import touched then read the disk, until its lists had been loaded.

**Fix.** The commit only lists the links, and the first reader of an object applies that object's. The labels and the lists are made ready when the import is announced. [The journal](../lazy-overlays.md) has the options and the figures.

**Tests.** `TestTheCommitOfAnImportThatWasReadAheadDoesNothingForEachLink`, `TestTheListsOfAnAnnouncedImportAreInMemoryAtItsCommit`, and the rest of the skeleton's `overlay_test.go`.
`TestASkeletonIsCommittingOnlyWhileItHasAnImportsLinksAtHand` is gone with the state that it tested. The first test above requires that no check is ever in that state.

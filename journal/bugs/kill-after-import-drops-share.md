# A node that was killed just after an import lost its whole share

State: fixed.

**Found by** an independent tester (a model), working on imports.

**How it showed.** A node was taking over slots, and was killed within 2 s of an acknowledged import. It came back without the import, even for the slots that it had always owned. With one cell the rows were gone for good.

**Cause.** The file of a slot that the node did not hold yet was removed straight after a batch that was not synced. After the kill Pebble still had the staged share, and a share that lacked one file was deleted whole.

**The audit.** Every removal and rename in `storage/store`, `storage/delta` and `storage/replica` was then read.

| Removal | Finding |
|---|---|
| A share's unused files, at the import | The bug. They now go after a sync |
| Layers that `Drop` or a copied base replaces | The same bug by another road. The manifest leaves out an import that is linked but not yet applied, so its sync did not stop the *share* naming the file. Such files now wait for the record |
| Abandoned and expired shares | They relied on a share with a missing file counting as never staged. They now go after a sync |
| Other spent layers, the delta's files, `Reset` | Already after a sync |
| Drafts, scratch files, failed merges and copies | Never named |
| Piles | No commit counts on one, and a lost file only has its parts sent again. A stray *file* in `piles/` kept the node from starting, and is now left alone |
| Setting a corrupt store aside | Not synced, but any order leaves either the same damage to be found again, or an empty store |

A share that has lost a file now keeps its other slots, which also covers a disk that de224f49 left in that state.

**Cost.** One more sync for an import that has unused files, and one when shares are removed.

**Tests.** `TestNoFileGoesWhileACrashWouldLeaveItNamed` crashes before every write of a takeover, on a disk that keeps removals and drops all else that was not synced. Pebble's own crash model undoes an unsynced removal, which is why the older crash tests passed.
That test, `TestASyncThatFailsOnceStopsTheStoreAndCostsNoShare`, `TestAShareThatHasLostAFileKeepsItsOtherSlots` and `TestAStrayFileAmongThePilesIsLeftAlone` fail without the fix.

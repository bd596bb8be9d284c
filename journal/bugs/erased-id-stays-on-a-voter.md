# An erasure was confirmed while a voter's file had the id

State: fixed.

**Found by** [the design of erasure](../erasure.md), which listed one way as left. The tests for that found two more. All three were shown on the real log and Pebble over a simulated disk, and not on real processes.

**How it showed.** A voter said that it had purged a revision, and a file still had the bytes.

| The bytes were in | Cause |
|---|---|
| An entry that a deposed leader had logged, and that the next leader replaced | The purge rewrote only the tables that reach below the log's first entry. 11 or more of 600 random logs kept such an entry |
| A table that a compaction had replaced, and that a slow reader still used | The purge waited only for the tables that were in use as it began |
| A page of a copied audit trail, after its removal had failed | The purge asked the list in memory. A second trim had emptied that list, so the page was never removed either |

**A wrong guess.** The known issue said that the entry had to lie beyond the erasure, in a suffix that began before it. That did not repeat in 240 random logs, since Pebble's deletion of such a suffix reaches below the cut, and is compacted with it. It repeated only where the suffix began after the cut, as for a write that raced the erasure.

**Fix.** The purge takes every deletion from before it down to the last level, whatever its keys. It then lists the folder, and waits for each table that is not in use. The trail's pages are listed from the disk too.

**Cost.** Each purge also compacts the newest tables, which Pebble would soon have done. That was not measured.

**Tests.** `TestAPurgeLeavesNoEntryThatAnotherLeaderReplaced`, `TestAPurgeWaitsForATableThatOnlyAReaderStillUses` and `TestACopiedPageThatCannotBeRemovedIsNotCalledPurged` failed before the fix.

# A restart could seal a table whose sync had failed

State: fixed. It lost no data.

**Found by** a reading of the code, after [a like fault](failed-sync-seals-unsynced.md). It was shown on a disk in memory, and not on real processes.

**How it showed.** The sync of a new table failed. The next run ended before Pebble had removed that table, and the machine's cache was then lost. The sound folder was refused as corrupt.

**Cause.** A start listed every table that the seal lacked, with a checksum of what it could read. Linux lets a second sync succeed, and goes on showing the pages that it could not write.

**Fix.** Such a table is listed only once the database has opened, and is seen to use it. Pebble names no table in its manifest until its sync has succeeded.

**The same for a manifest** would have lost writes, since a start removes the files that an edit makes obsolete. It cannot happen: Pebble first writes a whole new manifest. `TestARestartReliesOnNoEditOfTheManifestWhoseSyncFailed` holds it to that.

**Cost.** A start that finds such a table in use saves the seal once more.

**Test.** `TestARestartSealsNoTableWhoseSyncFailed` fails without the fix.

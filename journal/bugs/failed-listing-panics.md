# A voter panicked if its folder could not be listed as Pebble opened

State: fixed.

**Found by** a crash in an earlier test ([leads on storage](../leads-on-storage.md)). A test that fails each listing of a start in turn then showed it at once.

**How it showed.** The process ended with "integer divide by zero" in Pebble's cache of files, in place of the disk's error.

**Cause.** Pebble flushes its journal as it opens, which starts background work. If its last listing then fails, it closes the caches under that work.

**Wrong guess.** The lead blamed a compaction, and holding those back would not have helped: the panic came from the goroutine that gathers the tables' statistics.

**Fix.** That listing only finds files to remove. So `disk.Open` hides its failure from Pebble, closes the database in good order, and returns the error.

**Cost.** None.

**Test.** `TestAListingThatFailsAsTheLogOpensIsAnError` panicked before the fix.

# An erasure was confirmed while Pebble's files had rows from versions 1 to 3

State: fixed.

Found by an independent tester (a model).

**How it showed.** Data that version 2 had written was upgraded, and 100 users were erased. At the confirmation their ids were in the node's tables, journals and manifests.

**Cause.** The migration only deleted those rows from Pebble, and the store's report did not consider Pebble at all.

**Fix.** A store without the key `Ascrubbed` is scrubbed as it opens. Tables that reach the keys of rows are compacted, and Pebble is then reopened until all its journals and manifests have been replaced. The key is written last. Versions 4 to 7 did not record whether they had migrated, so their stores are scrubbed too. A store that has no room for this opens, warns, and confirms no erasure.

Copying the live keys into a new database would rely less on how Pebble behaves. But it would rewrite a day's timeline on every node at the upgrade, and would need a swap of the folder and its seal that survives a crash. It was not built.

**Cost.** At the first start of version 8, Pebble is reopened three times. Only a store whose tables still reach old rows is compacted.

**Tests.** `TestNoFileOfPebblesKeepsTheRowsOfAnEarlierFormat` opens the stores that three releases wrote, and `TestWhatAnEarlierReleaseHasMigratedIsScrubbedToo` searches the bytes. The tests that fail each write of a migration now pass through the scrub.

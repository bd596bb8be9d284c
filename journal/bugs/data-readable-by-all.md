# Every local user could read a data folder

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Under the usual umask, the log's files had the relationships in plain text and the mode 0644.

**Cause.** Pemba gave its own files the mode 0600, but Pebble makes folders 0755 and files 0666.

**Fix.** The program adds 077 to its umask as it starts, so no library and no later code can make a readable file. A voter or node also takes the access of group and others from its own folder as it opens. Where it may not, it does so for what is inside. It leaves `--data` itself alone, which may be the working directory.

**Cost.** A tool that copies data folders must run as their owner, or as root.

**Test.** `TestDataIsReadableOnlyByItsOwner` fails without the fix, for new folders and for old ones.

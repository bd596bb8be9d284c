# A run that wrote nothing to its decision log left no gap

State: fixed, before any release.

**Found by** an independent tester (a model).

**How it showed.** With the log's disk full for a whole run, or after a kill in the first 200 ms, answered checks had no line, and the next start recorded no gap.

**Cause.** The next start judged by the file's last line, which was still the "stopped" of the run before. A pipe had no last line at all.

**Fix.** A mark in the node's data folder is synced before the node serves, and removed once the last line is durable. Rotated files are now synced too.

**Cost.** One sync of a directory at the start.

**Test.** `TestARunThatWroteNothingLeavesAGap`, which fails if the mark is ignored.

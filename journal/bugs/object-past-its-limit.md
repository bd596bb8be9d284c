# Writes past an object's limit are accepted, and its checks then fail

State: open. X36.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** After 256 MiB of one object's subgroups, parents and groups have been merged, every check that reads the object gets `UNAVAILABLE`, until some are deleted and merged.

**Cause.** A list is built and read whole. The node that proposes a write does not know how large the object is, and imports pass no such node.

**Fix.** None was tried. A refusal needs each object's size where writes and imports are ordered, and no limit needs lists that are read in pieces. Either changes what is stored.

**Test.** `TestAnObjectThatWasWrittenCanBeRead` shows it with a lowered limit, and is marked as expected to fail. The script still shows the bug.

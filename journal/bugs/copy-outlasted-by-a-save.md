# A copied skeleton was thrown away, because its sender had saved another meanwhile

State: fixed. It cost time, and no wrong answer.

**How it showed.** In [the run on real machines](../large-size.md#two-large-nodes-on-real-machines), a new node spent eight minutes on copying a skeleton. It then found that the log had been trimmed, and read one from rows.

**Cause.** A sender sends its saved file, and then the changes since. It finished a new save during the copy, and so gave up the changes that only the old file needed. At 30 billion a copy and a save both take hours, so that would have been the usual case.

**Fix.** A node gives up no changes while it is sending a copy.

**Test.** `TestACopyHasAllItsChangesThoughTheSenderSavesMeanwhile` fails without the fix.

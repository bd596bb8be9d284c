# A restore that was resumed after an upgrade could never finish

State: fixed. It was never released.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** The fifth release's program began a restore, and was killed once it had sent the keys. This version's `--resume` was refused as the restore of another backup, and so was every later try. A restore that began at format 4 and was resumed at format 5 did the same.

**Cause.** It came with the fix of [abandoned-restore-swallows-retry](abandoned-restore-swallows-retry.md). The resumed restore begins once more, to record its clients' names. The check for another backup's keys took all those before the last beginning for another's.

**Fix.** The check follows the beginnings in the trail, and objects only to what was inherited under another backup. If a beginning has been trimmed and its keys have not, it still objects, until those are trimmed too.

**Cost.** None.

**Test.** `TestARestoreThatLeftNoHeirCanBeResumed` fails without the fix.

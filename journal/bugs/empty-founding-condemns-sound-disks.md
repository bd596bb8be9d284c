# Voters that had founded a log on empty folders condemned the real disks

State: fixed. A gap in [an earlier fix](empty-start-condemns-sound-disks.md), and never released.

**Found by** an independent tester (a model), working on the fixes of voters' recovery.

**How it showed.** All voters started on empty folders, and were put back on their own disks one at a time, within a second of founding a log. The log never resumed, and only `--accept-loss` was offered.

**Cause.** A founder declared its disk used before its cluster had a name, so a real disk did not take it for foreign, and believed it.

**Fix.** A disk is declared used only once its cluster's name is known.

**Cost.** A replacement that is lost within a moment of rejoining leaves the disk before it a suspect, and not an empty one.

**Test.** `TestFoundersOnEmptyFoldersLeaveTheRealDisksSound` fails without the fix.

# A later part of an undo missed a deletion that raced with it

State: fixed.

**Found by** an independent tester (a model), working on the fix of [undo-misses-lost-replacement](undo-misses-lost-replacement.md).

**How it showed.** A move of 12,000 grants was undone in two parts. The first removed the replacements, and users were then offboarded by deletions that found nothing. The second part gave 11 of them their grants back, though it committed later.

**Cause.** Any deletion overruled the write only if an unnamed replacement had been removed by the selection. One that an earlier part had removed was as much gone.

**Fix.** It does so if any replacement is left unnamed.

**Cost.** More large undos may be made again, and then hold back deletions by filter for a few seconds.

**Test.** `TestAPartIsOverruledByADeletionOfAnyReplacement` fails without the fix.

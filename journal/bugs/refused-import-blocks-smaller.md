# The parts of a refused import kept a smaller one out

State: fixed.

**Found by** an independent tester (a model), working on storage.

**How it showed.** On disks of 400 MB, an import of 6 million rows was refused for lack of room. One of 900,000 rows, which fits by itself, was then refused too.

**Cause.** `pemba import` left its staged parts for a day, for `--resume`. Even a part that was abandoned stayed for ten minutes, in case a commit of it was on its way.

**Fix.** A run that is refused with `RESOURCE_EXHAUSTED` abandons its parts. A node removes an abandoned share at once, unless it has told a commit that it holds it. It does not store that fact, so after a restart every share gets the ten minutes. The message that renews parts now says that it is not a commit's. One from an earlier release does not, and counts as a commit's.

**Cost.** After the disks have been enlarged, the refused import is sent again from its start.

**Tests.** `TestAnImportThatIsRefusedForRoomLeavesNoPart` fails without the fix. `TestAnAbandonedShareGoesAtOnceUnlessACommitMayCountOnIt` holds the rule for commits. The tester's script was lost. One written from its report shows the bug before the fix, and passes after it.

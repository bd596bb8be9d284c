# A fold brought back memberships that had been shed, and a revoked user was allowed

State: fixed. Versions 6 and 7 have it.

Found by a reader of the code (a model), and shown on real processes by an independent tester (a model).

**How it showed.** A node ran short of memory, and logged that it "does without subjects for now". A user was then removed from a group. Once the node had taken its subjects back, it allowed that user again, even fully consistently. It took 6 of 103 sheddings, and no fault.

**Cause.** A shedding raised an epoch, and then cleared the subjects' pages. A fold read the epoch and a user's links without the lock. If it began during the clearing, it saw the new epoch and the old links, and wrote those into the emptied graph. The revocation was ignored, since the graph kept no subjects then, and the later reading of subjects only added links. The record was saved, and copied to peers.

**Fix.** All work that is prepared outside the lock now takes a [ticket](../skeleton-upkeep.md#one-ticket) under it, and one function installs it unless a shedding has voided that. The saved skeleton has a new format, so a file that an earlier program wrote is thrown away with its changes, and neither program sends its file to the other.

**Cost.** At its first start after the upgrade, a node reads its skeleton from the cell, or copies it from a node that has been upgraded already. A rollback does the same.
In one run, two cells of one node had 20 million relationships and no load, on five busy cores. A restart had its subjects after 1.5 s in either version. The first node to be upgraded took 10.9 s, since its peer of version 7 sent nothing. The second copied from the first, and took 3.4 s.

**Test.** `TestNoWorkThatOverlapsASheddingLeavesAMembershipBehind` stops a fold, a read, an overlay, a sweep and a save at each of their steps, and lets each go on in the midst of a shedding. `TestTheFilesOfVersion7AreThrownAway` starts on files that version 7 wrote.

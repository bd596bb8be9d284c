# An old machine that booted stopped its replacement, and a write was lost

State: fixed. Caused in the work on the fourth version by the fix of X48, and never released.

**Found by** an independent tester (a model), working on the fixes of voters' identity.

**How it showed.** A replaced voter's machine booted while another voter was restarting. The sound replacement stopped, and the stale disk took its seat. With one disk lost as well, the log resumed without an acknowledged revocation.

**Cause.** The latest run to start had the latest claim. Only a voter that was hearing from the holder refused it, and one that had just started took it and passed it on.

**Fix.** Claims are ordered first by their disk, which gets its number when it is empty. So an old disk's claim is always the earlier. It marks itself as having lost entries, and takes the name only once nobody has heard from the later disk for 4 s.

**Tried and dropped.** Refusing another address for a voter's first seconds: a voter with an empty disk and an old config cannot know which address is right.

**Cost.** A copy of a disk from before that voter was last emptied takes 4 s longer to rejoin. A second process with an empty disk, or with a copy of the same disk, can still take a name through a voter that is restarting. The first vouches for nobody, and the second counts as one old disk.

**Test.** `TestOldMachineNeverUnseatsItsReplacement` has three cases, which all fail without the fix.

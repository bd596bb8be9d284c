# One check took gigabytes, and was charged for none

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on limits.

**How it showed.** A group had 20,000 subgroups with an expiry, and 10,000 folders were each shared with it on a condition. One check grew a node by 1.2 GiB in 3 s.

**Cause.** Reading an object's guarded or edited links copies them, and the copy lasts for the pass. The walk read them again for each way to the group, and the pass's size left them out.

**Fix.** A pass keeps what it has read of each object that has many links. The copies count in its size, and as steps, so that it pauses to be charged.

**Test.** `TestAPassCopiesAGroupsLinksOnceAndCountsThem` fails without the fix.

# A voter that a past group had vouched for went on to vote in the present one

State: fixed. A case of X49, found in the work on the fourth version.

**Found by** an independent tester (a model), working on the core.

**How it showed.** A log grew from two voters to five. One machine was put back from before then, with its config, and the other of the first two lost its disk. Two more were paused, and the fifth, which had a revocation, was down. When the two woke, a leader was elected without the revocation.

**Cause.** The voter with the old config passed a survey of two. When it learned that there were five, nothing took that back, so it voted, and vouched for the empty one as a sound witness.

**Fix.** A voter remembers the roster by which it was vouched for. If it hears of a later one before a leader has brought it up to date, it stops Raft and is a suspect again. Until then it takes no Raft message from a peer whose roster it has not heard, and others count it as a suspect at most while its roster is older than theirs.

**Tried and dropped.** The first form of [the wait in a cold start](three-voter-disks-lead-grown-log.md) ended at one sound witness, and the voter with the old config was one. The second counted those that had followed a leader in their run. The new test then failed 6 runs in 25: the two were cut off just before they heard that the fifth had been given its vote. The third asked for a witness that had a leader, and failed as often: a dead leader's last message arrived as the cut healed. Only the leader's own report now ends the wait.
Stopping the process would be simpler than stopping Raft, but a voter that is being added learns of later rosters as a matter of course.

**Cost.** A voter that is being added is vouched for once more.

**Test.** `TestAVoterThatOldMembersVouchedForIsASuspectAgain` fails without either part.

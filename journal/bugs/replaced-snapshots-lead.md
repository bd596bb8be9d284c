# Old disks of voters that had been replaced led, though nothing was cut off

State: fixed, unless every voter of that membership has been replaced. That is a case of [grown-old-disk](grown-old-disk.md#why-no-fix-is-possible), since nobody who knows better calls them or is called.

**Found by** an independent tester (a model), trying to break [the fix for distant voters](far-voters-unheard.md).

**How it showed.** Of the voters A, B and C, the first two were replaced. Snapshots from before were then started with their old config file, 450 ms from the rest. They led, missed an acknowledged ban, and lost up to 21 writes.

**Cause.** Nobody calls a voter that has been removed, so A and B can learn of that only from C, and their own listening does not help.

| Snapshots | Why C's news came too late | Fix |
|---|---|---|
| All three | C vouched for them while it was still listening itself | A report says that its voter is listening, and a cold start waits for that to end |
| A and B, from when C was demoted | They did not need C, and their calls to it were still being opened | Such a call counts like one that is arriving. A voter that has taken a call then has six round trips to answer, within the first 10 s |

The second wait has a limit because a voter whose disk hangs takes calls, and never answers a new run.

**What failed.** The first wait had no limit at first. Another tester found that a voter which kept restarting then kept any other from starting. It now lasts 3 s from the first such report, as `TestAVoterThatKeepsRestartingHoldsUpNoOthersStart` requires.
So a C that restarts or is paused while it listens can still vouch too soon.

**Cost.** After all voters have stopped, the log resumes 1.5 s after the last one's start at the soonest. A voter of de224f49 does not say that it is listening.

**Tests.** `TestOldDisksOfReplacedVotersWaitWhileAnotherListens` and `TestOldDisksOfReplacedVotersWaitForTheAnswerOfADistantDemotedOne` failed before the fix.

`TestOldDisksOfVotersThatWereAllReplacedAcknowledgeNothing` is expected to fail.

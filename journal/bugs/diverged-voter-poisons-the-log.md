# A voter of a discarded history gave the running log its members, or stopped its voters

State: fixed for members, while most voters of the discarded history have left it. The rest is fixed from when the operator declares the rollback, for the voters that have heard that, and no safe fix is possible before that.

**Found by** an independent tester (a model), working on the voters.

**How it showed.** Every process was copied, a voter was swapped, and all were put back from the copy. Then the newer voter's machine booted. It rightly stopped, but the others had taken its list of members.
Status lost a real member, a restarted voter never rejoined, and restarts were vouched for by the wrong voters. If two voters had also had new disks since the copy, both stopped as replaced, and only `--accept-loss` resumed the log.

**Cause.** A roster gave way only to one with a higher index, and did not say of which history that index was.

**Fix.** A roster is told with the epochs of its history. A voter gives up, or never takes, one that it has not applied, if most of that roster's own voters are in an epoch which it lacks.

**Ruled out.** The tester proposed to take neither members nor claims from a voter of another history. But that is how [old disks that lead beside the real log](two-voter-disks-lead-grown-log.md) learn that they must stop.

**What stays.** The running voters cannot tell a discarded history from one that goes on out of their reach, if its later disks or its other voters could make a majority. In that second case they are the ones that lose writes.
So a voter still stops when it hears of a later disk under its name, and voters still take a roster of which they are not a majority. Nothing is lost that the return to the copy had not lost already.

**The declaration.** `pemba voter rollback` writes the first record of the present epoch in each voter's note. Greetings and refusals now name their sender's history, and one that parted before that record is not heard.
The first version was broken by its own test: a voter with an empty disk heard both histories, and passed on the discarded one's claims. Such a voter is now refused until it has taken the declaration, and dropped what it had heard.
Two kinds of disk are still heard: one that a release before format 4 runs, and one that had applied nothing past the copy.

**What the search found.** An empty voter that had heard the stray first refused the real voter of that name, and the refusal stopped it. A voter now ignores the refusals of an empty one that lacks its declaration.
`TestAnEmptyVoterThatHasHeardAStrayStopsNoOther` fails without that.

A voter with data that has missed the declaration still takes a stray's claims, and passes them on. That is **open**, and `TestAVoterThatMissedTheDeclarationPassesOnNoStrayClaim` is expected to fail.
If that voter's disk is also older than what it has acknowledged, the stray can vouch for it, and a write is lost. Two of three disks are then old, which the log has never survived.
It would have to be refused until it had dropped its claims, as an empty voter is. But it has vouched for some of those, and a crash just after the declaration could leave most voters refused. We found no rule for that which we could show to be safe.

**Cost.** 12 bytes in each report for each cold start that the log has had.

**Tests.** `TestAVoterOfADiscardedHistoryGivesTheLogNoMembers` fails without the fix. `TestAVoterOfADiscardedHistoryStopsNoOther` makes no declaration, and is expected to fail. `TestAfterADeclaredRollbackNoLaterDiskStopsAVoter` makes one. The script passes, but for its mode with new disks.

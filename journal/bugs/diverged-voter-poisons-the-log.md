# A voter of a discarded history gave the running log its members, or stopped its voters

State: fixed for members, while most voters of the discarded history have left it. The rest is fixed from when `pemba voter rollback` succeeds, and no safe fix is possible before that.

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

**What the search found.** An empty voter that had heard the stray first refused the real voter of that name, and the refusal stopped it. A voter now ignores the refusals of an empty one that lacks its declaration.
`TestAnEmptyVoterThatHasHeardAStrayStopsNoOther` fails without that.

A voter with data that lacked the declaration took a stray's claims too, and passed them on, which stopped another voter. If its disk was also older than what it had acknowledged, the stray could vouch for it, and a write was lost.
Two of three disks were then bad, which is more than the promises allow. But the stop needed only a stray and a voter that was down during the command.

**The second round.** A voter can lack the declaration in two ways, and each has its rule.

1. It never had it. The command used to return once the leader had it in memory. It now waits until every member has it on disk, and otherwise fails and names those that are missing.
2. Its disk was put back. In a second round, the voters note that all have had the declaration. From then on they refuse a voter that starts without it. That voter takes it on the word of as many peers as must vouch for it, drops the claims of all others, and is then heard.

Refusing such voters at once was ruled out: one that has only missed the declaration has vouched for claims, and a crash just after it could have had most voters drop theirs.
After the second round, a voter that lacks it is known to have an old disk, and nobody has vouched for its run. So dropping claims takes no more from it than the old disk did.

A voter that is in Raft without the declaration is still heard. It takes a majority of bad disks to vouch for one, or a disk that is put back between the two rounds, and old disks that lead beside the real log must be heard to learn that they have to stop.
The price is a wait. An old disk that too few peers can tell, as when the log has shrunk since or two of three are old, stays out until it is emptied.

**What the search says now.** Without the second round, three voters with a stray and an old disk lose a write in 9 moves. With it, they break no promise in 598,000 states.
A first version let a stray take the declaration on trust if its log ended before the declared record: see `TestAShortStrayTakesNoDeclarationOnTrust`.
Among five voters, the search found another stop. A stray that had applied nothing past the copy was vouched for as any old copy is, and replaced the voter of its name while that was out of reach.
A disk that lacks the declaration now takes it only in the [seat](two-voters-at-one-address.md) where its name last ran, so it can replace no process that lives. Anywhere else it must be emptied.
`TestAStrayThatAppliedNothingPastTheCopyStopsNoVoter` was expected to fail, and now passes, and finds the stop again with seats taken out. No search gives such a stray unapplied entries of a term that the kept history used again.
Where every stray has applied a later write, five voters break no promise in 84 states. With an election too, that search was stopped after 270 s, with nothing found.

**Cost.** 12 bytes in each report for each cold start that the log has had.

**Tests.** `TestAVoterOfADiscardedHistoryGivesTheLogNoMembers` fails without the fix. `TestAVoterOfADiscardedHistoryStopsNoOther` makes no declaration, and is expected to fail. `TestAfterADeclaredRollbackNoLaterDiskStopsAVoter` makes one. The script passes, but for its mode with new disks.
`TestAVoterThatMissedTheDeclarationPassesOnNoStrayClaim`, `TestAVoterThatForgotARollbackRejoinsAndStopsNoOther` and `TestARollbackIsNotDeclaredUntilEveryVoterHasNotedIt` cover the second round.

## Why no fix is possible

This is of the time before the declaration. The voters a, b and c run from copies. A stray d then tells a of a later disk under a's name.

1. The operator put every disk back on purpose, and d is a machine that was forgotten. The right answer is to go on.
2. The log is really a's later disk, b's and d's, and the first two are out of reach. Somebody has started three [old disks](grown-old-disk.md). Each check that a, b and c answer may ignore a revocation, and each write will be lost. The right answer is to stop, as the promises say that they do.

The four disks and all their messages are the same in both. Only the operator's intention differs, and `pemba voter rollback` is how it is told.
Three other designs were considered, and none was built:

- Ignoring a stray that nobody has vouched for fails in the second history, where d has only restarted.
- Noticing that a folder is a copy, by its inode, says that a disk was put back, but not that this was meant. That is so in both.
- Having every cold start declare a rollback by itself would make the second history permanent.

# Replacing every voter deleted the audit trail behind `log_tail`

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** After three runs of `pemba voter add --replace`, each with a clean status, `pemba undo` of a two-minute-old deletion failed with "the audit trail does not reach back that far". For a lone voter one swap was enough.

**Cause.** The trail is the entries that stay on a voter's disk after the log is cut. A new voter starts from a snapshot, so it had none of them, and nothing kept the last voter that did.

**Fix.** A voter whose log begins within the history copies the earlier records from the others, newest first, into checked files of about 2 MiB in the folder `trail` (`voter/trail.go`, `voter/trailcopy`).
It asks for each page by the checksum of the record that follows it, and reads the pages only while its own log has the record that follows the newest. So it cannot serve another history's.
The pages age like the rest of the trail, and count towards the same tenth of the disk. A damaged page is copied again once a reader has met it. No failure of the copy stops the voter.

While the voter that leaves is up, its successor gets no vote before it has the trail, and a plain removal waits for any member that is copying. A dead voter's replacement does not wait. Raft, recovery and the log's files are as they were.

**Not chosen.** A command that refuses to drop the last holder would have made an operator wait a day or give the trail up, and done nothing for disks that are replaced one by one. Putting the old entries into the new voter's log would have changed the files that recovery trusts.

**Tried, and failed.** At first only the page that a reader had found damaged was dropped, so several damaged pages took one failed read each to mend. One now has them all checked.

**Cost.** A swap of a living voter takes as long as the copy, at one round trip and one sync for each page, and the voter fails `/healthz` meanwhile. If the copy is incomplete and another voter is down, the swap waits 15 s more. The pages are not compressed.

**Again.** A second tester (a model), working on the log, grew a lone voter to three over a narrow link. Both commands returned at once, and the loss of the first disk then lost the trail.
A voter that is added now gets no vote before it has the trail, as in a swap, so `pemba voter add` takes as long as the copy. Status also no longer says that voters which are copying do not vote.
`TestAVoterThatIsAddedHasTheTrailWhenItVotes` and `TestVotersThatCopyStillMakeAMajority` failed before that.

**What remains.** The trail is still lost if its last holder dies before it has been copied. A copy that stalled for 15 s lost it too, until [a later fix](stalled-copy-drops-trail.md). A new voter with less room keeps less. `pemba audit` then says where the trail begins.

That was later tried as a lead, with two voters emptied in turn and unable to take the copy. The last holder could not be swapped out even while it was down, and handed on the whole trail when it came back (`TestTheLastHolderOfTheTrailIsNotSwappedOutWhileItIsSilent`). So the loss needs every disk that has the trail to be destroyed, or `pemba voter skip-copy`. No order of steps saves data whose only copy has gone.

**Tests.** `TestTheTrailOutlivesEveryVoter`, `TestALoneVoterHandsOnItsTrailWhichThenAges`, `TestADeadVotersReplacementDoesNotWaitForTheTrail` and `TestACopiedTrailIsMendedAndBelongsToItsLog` fail without the copy. The second also fails if the change of members does not wait, and the third if it waits for a dead voter. The tester's script passes.
`TestTheTrailOutlastsTheLogsTailAndALostVoter` relied on the loss to make a gap. It keeps its assertions, and now makes the gap with disks that cannot take the copy.

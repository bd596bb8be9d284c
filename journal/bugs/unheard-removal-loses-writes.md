# A partition at the end of a swap, and one lost disk, lost acknowledged writes

State: fixed. 0d57b4c has it too.

**Found by** an independent tester (a model), working on the log.

**How it showed.** The last step of a swap takes four voters to three. Two were cut off after they had stored that entry, and before they heard that it was committed. The other two, now a majority, acknowledged a revocation.
One of them lost its disk, and started empty beside the first two. They vouched for it and elected a leader, and the revoked user was allowed.

**Cause.** A survey counted by the newest members that anybody had applied. Of four, one missing voter and one empty one are no quorum. Of three they are.

**Fix.** A voter reports the changes of members that it holds and has not applied, and a suspect needs enough witnesses by each of those too (`voter/life/survey.go`). A committed change is on a quorum of the old members, so some witness has it.

**Considered.** Waiting for every voter while a change is unapplied would block the commonest swap, that of a dead voter.

**Cost.** A voter that restarts during a change may wait for one more of the others, and says which. A start reads the entries past the commit index. A witness of an earlier release reports no such change.

**Test.** `TestARemovalThatIsHeldButNotKnownToBeCommittedLosesNoWrite` fails without the fix, with witnesses that stayed up and with ones that restarted. The tester's script passes.

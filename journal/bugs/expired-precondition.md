# A precondition was satisfied by a grant that had expired

State: fixed. X61.

Found by an independent tester (a model), working on expiry and the log's time.

**How it showed.** A write with MUST_MATCH, sent during an outage and ten seconds after the grant expired, was saved when the log came back.

**Cause.** The leader compared the proposal's expiry with the time of the last record, and not with the time that its own would get.

**Fix.** If the expiry lies between the two, the leader first adds an empty record. The proposal is then rejected by the usual rule, and so is every later copy, whatever the clocks do.

**Cost.** One empty record for such a rejection.

**Tests.** `TestAPreconditionIsJudgedAtItsWritesOwnTime` and `TestAProposalIsRejectedIfItExpiresBetweenTheLastRecordAndItsOwn` failed before the fix. With it taken out, `TestCostSeeds` failed on one seed of its first sixteen. The script passes.

# `pemba bench` reported right answers as wrong

State: fixed. X47.

**Found by** an independent tester (a model), working on the tools.

**How it showed.** After a run that was never merged, or one whose writes were held up and committed late, the next run reported dozens of wrong answers, and so did every run after it.

**Cause.** The verifier read missing commits only if its own state said that it was behind, and then moved its state to the head over whatever else had been written.

**Fix.** Before it judges, it reads every commit from its state to the end of the run, and takes in those that no record holds. The report counts them. If all of them equal acknowledged writes of the run, they are repeats, and fail it. If the log cannot be read, a failed verdict says so.

**Tried and dropped.** Failing the run for any commit that equals one of its writes: on a small data set, two runs do make the same write.

**Cost.** A verified run read its own writes once more, through Watch. It now reads [only the gaps between them](../sustained-benchmark.md).

**Test.** `TestARunAfterOneThatWasNeverMergedIsVerified`, `TestWritesThatNoRecordHoldsAreReadBeforeAnswersAreJudged` and `TestAWriteThatIsAppliedTwiceFailsTheVerifier` fail without the fix. `TestPlantedFaultsFailTheVerifier` is unchanged, and still catches a wrong answer, a stale snapshot, a lost write and a partial one.

# Two more ways to lose the idempotency keys while their holder kept its disk

State: fixed.

**Found by** an independent tester (a model), working on the fix of [lone-swap-break-forgets-keys](lone-swap-break-forgets-keys.md).

**How it showed.** Each time, 20 retries granted revoked users again.

| Sequence | Cause | Fix |
|---|---|---|
| A lone voter grew to three, and was away for 22 s while the two copied | They already voted, so they were a majority, and settled for what they had | A learner gets its vote only once it has the keys, and does not count towards that majority before |
| One of two voters was emptied, and the other was removed at once | The removal was proposed on the last report of the process that had been killed, and committed when the empty one had caught up. A voter with no records also reported that it lacked no keys | A report counts only for half a second, and while its stream is open. A voter lacks the keys until it has followed a leader |

**Tried.** Mending only the empty voter's report, which was the cause as read from the code, left the script failing. A trace showed the old report.

**What is left.** A disk that is lost after a removal has been proposed counts as lost after the removal, which a log of one voter does not survive.

**Cost.** `pemba voter add` takes as long as the copy.

**Tests.** `TestNewVotersCannotOutvoteTheOnlyOneWithTheKeys` and `TestAVoterThatHasJustGoneOrIsStillEmptyLacksTheKeys` fail without the fix. The script passes for the second sequence. For the first it stops, since it needs a voter that votes while it copies.

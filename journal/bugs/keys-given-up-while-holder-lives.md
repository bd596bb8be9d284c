# Two more ways to lose the idempotency keys while their holder kept its disk

State: fixed.

**Found by** an independent tester (a model), working on the fix of [lone-swap-break-forgets-keys](lone-swap-break-forgets-keys.md).

**How it showed.** Each time, 20 retries granted revoked users again.

| Sequence | Cause | Fix |
|---|---|---|
| A lone voter grew to three, and was away for 22 s while the two copied | They already voted, so they were a majority, and settled for what they had | A learner gets its vote only once it has the keys, and does not count towards that majority before |
| One of two voters was emptied, and the other was removed at once | The removal was proposed on the last report of the process that had been killed, and committed when the empty one had caught up. A voter with no records also reported that it lacked no keys | A report counts only for half a second, and while its stream is open. A voter lacks the keys until it has followed a leader |

**Tried.** Mending only the empty voter's report, which was the cause as read from the code, left the script failing. A trace showed the old report.

**A third way.** The voter that was to stay could be emptied just after the removal was proposed. It committed the removal as it caught up, found itself alone, and gave the keys up.
It now goes on asking the voter that has left, under the history's name as of then, and waits for it or for `pemba voter skip-copy` if that is down (`voter/departed.go`).
Holding the removal back until the copy was done was rejected: a refilled voter learns what it lacks from its next batch, which may be behind the removal. `TestAVoterThatIsEmptiedAsTheOtherLeavesTakesItsKeys` commits a retry twice without the fix.

**A fourth way.** That voter was forgotten if the one that stayed restarted, with a config file that no longer listed it, after the removal had left the part of the log that a start replays.
The log's marks now hold it for as long as the keys are lacking, in a field that earlier releases ignore. `TestAVoterThatLeftWithTheKeysIsRememberedLongAfter` commits a retry twice without the fix. This way was not run on real processes.

**A lead that was false.** `skip-copy` was thought to report success on a learner, and do nothing. A learner never waits for a voter that is down, so the command gives up no keys there, and does not say so: `TestALearnerThatLacksKeysSkipsNoCopyInVain`.

**Cost.** `pemba voter add` takes as long as the copy.

**Tests.** `TestNewVotersCannotOutvoteTheOnlyOneWithTheKeys` and `TestAVoterThatHasJustGoneOrIsStillEmptyLacksTheKeys` fail without the fix. The script passes for the second sequence. For the first it stops, since it needs a voter that votes while it copies.

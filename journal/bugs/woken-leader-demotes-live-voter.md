# A leader that woke from a long pause demoted the voter that was up

State: fixed.

**Found by** reading the code for a cause of [a stop after a long pause](no-writes-after-a-long-pause.md). It has that symptom, but nothing proves that it is the same fault.

**How it showed.** In a test, the leader of three is paused for a minute, and another voter dies as the pause begins. When the leader wakes, two voters are up, and nothing is committed until the dead one returns.

**Cause.** An answer to a ping is dated when it is read. The dead voter's last one had waited through the pause, so it seemed to be up, and the living voter seemed to have been silent for a minute.
The leader demoted that one. A change from an odd number counts at once, so the leader then needed the dead voter, and had the longest log.

**Fix.** A leader proposes no change of members for 4 s after a pause of over 2 s. That covers the steps of a swap and removals too, which go by the same answers.

**Cost.** Such a change can come 4 s later.

**Test.** `TestALeaderThatWakesDemotesNoVoterOnOldAnswers` fails without the fix.

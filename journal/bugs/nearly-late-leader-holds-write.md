# Under a leader that is nearly late, a write that raced schemas took over 3.5 s

State: fixed. No answer was wrong.

**Found by** `TestSlowSeeds`, at seed 900884. That seed failed again in 2 runs of 16.

**How it showed.** What the leader sent was delayed by 350 ms, which leaves its commits at about the 1.25 s at which they count as late. One write from another region missed its deadline of 3.5 s.

**Cause.** A new schema rejects the writes that were prepared before it. A write got a reservation only at its second rejection, and that held back no schema with an older one. So it could lose an attempt to each of several schemas.

**What failed.** Commits were made to count as late from 1 s. A leader behind 200 ms still stays then, and a write took 6.5 s. A sound log between five continents reaches 0.8 s, so the limit cannot go much lower.
We also guessed that the leader would have to read schemas, which it need not.

**Fix.** The writes that a schema rejects share one reservation, for which every later schema waits. It ends when as many have been made again, or after 2.5 s (`sequence/retries.go`). One each would be too many: a schema can reject tens of thousands.

**Cost.** Schemas that follow each other closely wait for each other's victims. On real processes in five regions, with 100 ms more on the leader's links and two schemas a second for 15 s, the slowest write fell from 5.9 to 1.3 s. The slowest schema rose from 5.5 to 17 s, as they queued. Each was run once.

**Tests.** `TestAWriteThatRacesSchemasIsPromptUnderALeaderThatIsNearlyLate` was expected to fail, and its slowest write now takes 1.3 s. `TestASchemaWaitsForTheWritesThatTheLastOneRejected` has the rule. The seed passed 4 runs of 4.

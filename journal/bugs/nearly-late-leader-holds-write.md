# Under a leader that is nearly late, a write that races schemas takes over 3.5 s

State: open. No answer is wrong.

**Found by** `TestSlowSeeds`, at seed 900884. That seed failed again in 2 runs of 16.

**How it shows.** What the leader sends is delayed by 350 ms, which leaves its commits at about the 1.25 s at which they count as late. So it stays for some seconds, and one write from another region missed its deadline of 3.5 s.

**Cause.** A new schema rejects the writes that were prepared before it. In those runs each attempt took over 0.9 s, some writes were rejected twice, and the election could come on top.

**Tried.** Commits were made to count as late from 1 s. A leader behind 200 ms still stays then, and beside two schemas a second a write took 6.5 s. A sound log between five continents reaches 0.8 s, so the limit cannot go much lower.

**A fix that was undone.** With the commit "sequence: hold a schema until the last one's rejected writes are back", every later schema waited until as many writes had been made again, or for 2.5 s.
That passed the test below. On real processes beside two schemas a second, the slowest write fell from 5.9 to 1.3 s, and the slowest schema rose from 5.5 to 17 s.

But some rejected writes never come back, so even on a quick log a schema often waited for the whole time. Behind a rival it waited twice, and seed 3 of `TestClockSeeds` had one miss its deadline of 4 s with no slow part.
That is worse than this bug, so the commit "sequence: hold no schema for rejected writes" took it out.

**What could fix it.** That wait could last only for two of the log's present round trips. Or the leader could judge a write by the new schema itself, but it does not read schemas.

**Test.** `TestAWriteThatRacesSchemasIsPromptUnderALeaderThatIsNearlyLate` is expected to fail. It sends schemas often, to make the race certain.

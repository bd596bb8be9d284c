# Under a leader that is nearly late, a write that races schemas takes over 3.5 s

State: open. No answer is wrong.

**Found by** `TestSlowSeeds`, at seed 900884. That seed failed again in 2 runs of 16.

**How it shows.** What the leader sends is delayed by 350 ms, which leaves its commits at about the 1.25 s at which they count as late. So it stays for some seconds, and one write from another region missed its deadline of 3.5 s.

**Cause.** A new schema rejects the writes that were prepared before it. In those runs each attempt took over 0.9 s, some writes were rejected twice, and the election could come on top.

**Tried.** Commits were made to count as late from 1 s. A leader behind 200 ms still stays then, and beside two schemas a second a write took 6.5 s. A sound log between five continents reaches 0.8 s, so the limit cannot go much lower.

**What would fix it.** The leader would have to judge a write by the new schema itself, in place of sending it back. It does not read schemas.

**Test.** `TestAWriteThatRacesSchemasIsPromptUnderALeaderThatIsNearlyLate` is expected to fail. It sends schemas often, to make the race certain.

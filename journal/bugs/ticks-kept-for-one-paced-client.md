# A node could keep its ticks for one client whose callers wait

State: fixed.

Found by `TestCallersThatEachWaitForAnAnswerAreNotHeldBack`, which failed 3 of 60 runs.

**How it showed.** Sixteen callers of one proxy went on waiting 1 ms for each check, where the round trip was 0.1 ms.

**Cause.** Until a router has seen that its callers wait, it sends a message every 0.9 ms. The node sampled that as the rate without ticks. One message a tick is hardly less, so the trial could pass, and the ticks were then trusted for two seconds.

**Fix.** Ticks need 1,250 messages a second rather than 1,000, which is more than one router sends while it holds checks back. A trial also fails if it sees fewer.

**Cost.** Between those rates the port may wake a quarter more often. That was not measured.

**Test.** `TestTicksThatFindOneMessageEachAreNotKept`, which fails without the fix.

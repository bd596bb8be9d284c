# A node could keep its ticks for one client whose callers wait

State: fixed.

Found by `TestCallersThatEachWaitForAnAnswerAreNotHeldBack`, which failed 3 of 60 runs.

**How it showed.** Sixteen callers of one proxy went on waiting 1 ms for each check, where the round trip was 0.1 ms.

**Cause.** Until a router has seen that its callers wait, it sends a message every 0.9 ms. The node sampled that as the rate without ticks. One message a tick is hardly less, so the trial could pass, and the ticks were then trusted for two seconds.

**Fix.** Ticks need 1,250 messages a second rather than 1,000, which is more than one router sends while it holds checks back. A trial also fails if it sees fewer.

**Cost.** Between those rates the port may wake a quarter more often. That was not measured.

**Test.** `TestTicksThatFindOneMessageEachAreNotKept`, which fails without the fix.

## At the proxy's own port

The same test still failed 7 of 180 runs. A log of every decision showed the proxy's port, and not the node's, keeping its ticks.
It had taken its sample while the node was trying ticks and the router was holding checks back. So the callers made 15,400 calls a second without its ticks and 16,000 with them, and the trial passed.

**Fix.** A trial counts only if another has passed in the last 8 s. Otherwise the port takes a second sample at once. That costs one more period of 20 ms without ticks when a load begins.

**Test.** The test then failed none of 300 runs. `TestTicksAreNotKeptForOneSampleThatSomethingElseSlowed` fails without the fix.

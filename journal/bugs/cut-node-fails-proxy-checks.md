# A node that was cut off from the others was never gone round, if checks came seldom

State: fixed. It came with [another fix](dead-owner-times-out.md), so no release has it.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** One node could reach the voters and the proxy, and no other node. With a few checks every 20 s, a quarter to a half were refused after 4.2 s, though five nodes could answer them.

**Cause.** Routers took `HOLDERS_UNREACHABLE` as final. But a node cannot tell lost holders from its own isolation. Its quick refusals, which are retried, need it to have tried every holder in the last 4 s.

**Fix.** Routers try other nodes after that refusal too, but for only 1 s. So a check whose holders are lost is still refused well before its deadline.

**Cost.** That refusal takes 1 s longer. A check that first meets the isolated node still waits its 4 s, and a call that needs over 1 s on the next node is refused.

**Test.** `TestANodeThatIsCutOffFromAllOthersIsGoneRoundHoweverSeldomChecksCome` fails without the fix.
